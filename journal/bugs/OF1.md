# OF1: a false match marked an unrelated envelope for its whole zone

**Found** during the work on compact offers, by reading how hints use them. It was never released.

**How it showed.** Only by calculation, and then in a test. A 24-bit value falsely matches a store of 100,000 copies once in 170 times. That was meant to withhold one copy for one round.
But a match also passed on a hint level and the relay bit, and holders spread both. An envelope is offered an estimated 2,000 times in its source zone, so at full size most would have been marked as arrived.
Small maps have few hints above level 0, and the model has no false matches, so neither showed it.

**Fix.** An answered level has 12 more bits of the holder's hash, and an answered relay bit 4. The sender of the offer compares them with its own. An offered level is no longer applied, since checking each would lengthen an offer by a sixth.

**Cost.** Hints travel in answers only, which in the model saves 3.4% of the airtime, not 4.7%. Hints and checks together lengthen offers and answers by a tenth on `survey` 0.02 with `--load 3` (263 to 288 MB, one run each, with other changes between them).
In `DeliveryRegressionTest`, delivery between districts is now 0.86, where 0.81 was recorded; that was not traced to this fix alone.

**What remains.** An offered relay bit still reaches a falsely matching copy, about once in 15,000 rounds of its holder (calculated). In 0.5.0 the answered bit was the larger source, and a compact answer has a quarter of that rate.

**Tests.** `HintLevelTest.falseMatchPassesNoLevelAndNoRelayBit`, which fails without either check.
