# CD5: random histories with wrong cards and two offices that still fail

**Found by.** `TwoOfficeConvergenceTest.wrongCardsJoinNoWorkers`, after the fix of [XC4](XC4.md): 8 of the seeds 2000-2199. Still open. None is traced, so the last column is a guess from the final contacts.

| Seeds | Symptom | Probable cause |
|---|---|---|
| 2122, 2177 | `replacement_offered` | [WR2](WR2.md), or the offer that waits |
| 2020, 2115 | A teammate's private message is missing, or arrives under another name | [CD4](CD4.md) |
| 2050, 2183, 2198 | A teammate stays `connecting` or `departed` | Unknown |
| 2083 | An office's full reconciliation finds work that no change had marked | Unknown |

These histories stop at their first failed check, before the one for wrong readers. The other 192 pass that too.

**Tests.** `teammateConnectsAfterWrongCardsAndTransfers` and `officeMarksEveryChangeAfterWrongCards` are expected to fail.
