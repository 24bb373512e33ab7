# CA8: a radio link never fetches more than 3 blocks of a page

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A recipient in range of a relay got 21 of 42 messages, and no more.

**Cause:** A page allows two requests, and later rounds listed only new blocks.

**Fix:** A later round lists two pages of the link's backlog: its head, and a part that cycles through the rest. Only the relay changed, so a phone
reveals nothing that a relay could not already obtain by repeating a page. Letting the phone ask for more would be cheaper, but would show who has
mail. The phone also forgets positions at each round; it had requested stale ones.

**Cost:** A radio link that stays up spends up to 25 s more at first, and then a tenth of its duty cycle, until it has carried the log. So a long
burst arrives slowly: two blocks for each page.
The backlog starts in a link's second minute, which spares passing phones. The replay ends a link once it is idle, so it does not measure the cost of one that stays up.
Behind a Wi-Fi upload, the delay is hours: [CA39](CA39.md).

**Test:** `LongRelayLinkTest.radioLinkFetchesMoreBlocksOfAPageThanOneRequestNames` and
`radioLinkReachesBlocksBeyondTheFirstPagesWithinAFifthOfItsDutyCycle`.
