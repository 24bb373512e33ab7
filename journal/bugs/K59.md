# K59: a restore undoes a block, a removal or a report

**Found by.** The documents of 0.3.0, and the fault simulator.

**Symptom.** After a restore of a backup from before the exclusion, the node writes to the excluded device again.

**Cause.** The backup is the same whether or not the exclusion followed.

**First fix (0.4.0).** Where another disk has the fact, it comes back: members return a removal ([K46](K46.md)), and a reporter repeats its report. A block, or a replacement that the node told nobody of, was on no other disk.

**Fix.** It is now: up to four contacts keep an encrypted log of those decisions, and return it after the restore. [The design](../stolen-devices.md) has the options.

**Failed attempt.** A returned replacement first repeated the owner's command. A restored creator then signed a Retire that was concurrent with its lost disk's Bind, which cut the member's new phone off (`TeamMigrationTest`). It now holds the device, as a report does.

The simulator found that a full pass chose other replicas, because silence made a contact ineligible. Silence now only orders the candidates.

**Still open.** A message that the owner writes before the first replica has answered can reach the device. Nothing returns if the decision never left the lost phone, if the backup knows none of the replicas, if they all run 0.5.0, or beyond the latest 8 pages of 12 decisions. The simulator therefore keeps its exemption for the time until the return, and checks a returned block as any other.

**Cost.** Four notices of 229 bytes for each decision, and after a restore one for each page and replica. At most 1.9 kB at a replica, which learns when and how often the owner decides.

**Test.** `LostDecisionTest`. `OpenRestoreBugTest.blockOfTheOnlyContactSurvivesARestore` and `firstMessageAfterARestoreDoesNotReachAReplacedDevice` are expected to fail.
