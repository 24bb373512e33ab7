# TT10, TU3: a notice that 0.5.0 had discarded was not repeated after the upgrade

**Found by.** The tester of stolen devices, restores and wrong dates (TT10), and the tester of upgrades (TU3).

**Symptom.** A restore lost a block, as in 0.5.0 ([K59](K59.md)), although the replica had run 0.6.0 for days (TT10). A team's freeze had the same gap.
An office that was upgraded after its phones never got their reports, so [HI6](HI6.md) and the repair of [TO2](TO2.md) had no effect (TU3).

**Cause.** 0.5.0 acknowledges an unknown notice, and a notice was repeated only to a new incarnation. No packet states its sender's release.

**Fix.** A recipient that has applied such a notice also acknowledges the complement of its short ID. A notice with only the ordinary acknowledgment, or a vaccine, is due again a day later.

| Option | Why not |
|---|---|
| An upgraded node asks all its contacts | A notice and a receipt for each contact in the network, of which few have anything to repeat |
| A packet option that states the release | An office may write nothing to a phone for weeks |
| A confirmation as a notice of its own | It needs a record at the recipient, and a further envelope with its receipt |
| Repeat it in the daily task | Built first. That follows the confirmed time, which lags on a phone that is often switched off |
| Ignore the ordinary acknowledgment | Every direct exchange and every timeout would repeat the notice |

**Cost.** 4 bytes in a receipt. While the recipient runs 0.5.0, each such notice is repeated a day after its acknowledgment. The recipient has it that long after its upgrade, plus the delivery.

**Test.** `LateUpgradeTest`, of which two tests fail without the fix. The third shows that a confirmed notice is not repeated.
