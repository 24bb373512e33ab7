# TT10: a replica that ran 0.5.0 at the time of a block has nothing to return after its upgrade

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** A restore loses the block, as in 0.5.0 ([K59](K59.md)), although the replica has run 0.6.0 for days.

**Cause.** 0.5.0 acknowledges an unknown notice, and a notice is repeated only to a new incarnation. By the code, a team's freeze has the same gap.

**Open.** No packet states its sender's release. Two fixes were considered, and neither was built. An upgraded node could ask all its contacts, which costs a notice for each contact in the network. Or a recipient could confirm by a notice of its own, and the sender repeat until then, which costs traffic for as long as a peer runs 0.5.0. The owner's next decision sends the latest page, of up to 12 decisions, again.

**Test.** `OpenRestoreBugTest.blockReturnsFromAReplicaThatWasUpgradedAfterIt` is expected to fail.
