# RO4, PG125: a corrected sheet left wrong names and void cards on the pages

**Found by.** The testers of the roll-out and of the page.

**Symptom.** After names were moved to their right IDs, the pages kept the old names. Whoever got the card with their name became the other worker.

**Cause.** `CardFiles` took a card for printed if the index had its URI.

**Fix.** It compares each card's text with the page itself, writes a differing one to a new page, blanks every outdated, used or void card, and lists the printed cards to destroy.
Comparing with the index would have missed what 0.5.0 has left: a right index beside wrong pages. Voiding a renamed row's card was rejected, since a corrected typo would void a card that is already on its way to the worker.

**Cost.** Each sync reads all pages.

**Test.** `StaffCommandsTest.pagesShowNoCardThatIsVoidOrHasAnOutdatedName`.
