# TU1: a second office's wrong card switched a contact to a namesake's phone

**Found by.** The tester of upgrades.

**Symptom.** A private message reached a stranger, without a question.

**Cause.** The second fix of [HI6](HI6.md) took equal names as proof that two offices meant one worker.

**Fix.** If an office has neither bound the old device for this phone nor named it in a team, the contact is held, and the owner accepts the new phone.

**Cost.** One question for each such colleague, also after a true replacement.

**Test.** `OfficeTransferTest.contactDoesNotFollowTheCardOfANamesake`.
