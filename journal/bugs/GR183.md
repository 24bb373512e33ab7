# GR183: a lost introduction prevents an offer, and the erasure check has false positives (the latter is open)

**Found by.** Default simulator seeds at f0c6d6f3: `driftpost simulate --trace --seeds N`.

| Seed | Violation | Fault in |
|---|---|---|
| 55025685, 55052017 | `erasure: ben has the deleted <text N> from ben to list0 on its disk` | The checker |
| 55009797 | `contact: ben has no channel to dawa-new` | The product. It is not [GR55](GR55.md): the run has one site, and nobody moves |

## The erasure check matches parity bytes

**Cause.** The check searches every file for the deleted text, and the simulator's texts differ in one digit. In both seeds the only match is in the [parity](../log-parity.md) file, at column 10 of 1,024.
The log has another, undeleted message at offset 4,106, which is that column. The log's other bytes in those 8 columns are zero, except for `0x02` at offset 16, which is the digit's column.

| Seed | Undeleted, in the log | XOR `0x02`, in the parity |
|---|---|---|
| 55025685 | `<text 0>` | `<text 2>` |
| 55052017 | `<text 1>` | `<text 3>` |

**Evidence.** I dumped ben's files at the violation, and recomputed the parity from the one remaining segment, without its 12-byte seal. All 1,024 columns are equal in both seeds.
That segment lacks the deleted text, so the parity holds nothing of it. The list is irrelevant, except that its records determine the offset.

**Options.** Skipping the parity files would hide a stale checkpoint, which can reveal erased bytes. Texts with a hash of their index would make such a match improbable and keep the check as strict.
That changes the record sizes in every seed, including those of the regression tests, so it was not done before 0.5.0.
Seed 2000007002356 shows it again in a diagonal parity, where the bytes around `<text 1>` are those of the undeleted `<text 0>`.

## A restored introducer's lost Bind remains a head

**Symptom.** A contact stays `replacement_reported` although its new phone was introduced, and the new phone stays `connecting`. Private messages to that contact wait; none goes to the old phone.

**Cause.** The introducer backs up, introduces dawa to ben, and restores the backup. It then replaces dawa's phone, and introduces the new one with a Retire and a Bind.
Neither names the lost Bind as a parent, and a position supersedes only those of its own incarnation. So ben has two heads that bind different devices.
By [merge rule 3](../../docs/protocol/groups.md#merge-rules) the subject awaits a device, `Member.findBind` returns null, and `FactIndex.listOffers` finds no successor.
A team's creator and an authorized office get their lost facts back and supersede them. An ordinary introducer, such as the node named `office` in this seed, does not.
From the code, not tested: a second introduction does not help, and a recipient that had not accepted the old phone gets no introduction of the new one either.

**Fix.** The first option below, for offers only: `FactIndex.findSuccessor`. As a change of the heads themselves, it failed two properties of `MergeRulePropertyTest`, and a restored office would no longer have superseded its lost Bind for phones with 0.5.0.

| Option | Risk |
|---|---|
| In an unsigned log, ignore a head that binds a retired device if a later head binds another | It changes a merge rule, from which follow the offers that workers accept automatically and the decisions of a restored office. The fact models must check it first |
| Every recipient returns its heads to a restored introducer, as a worker does to its office | It changes the protocol's traffic |

## Tests

`OpenContactBugTest.replacementIsOfferedAfterARestoreHasLostTheFirstIntroduction` shows the fix.
`OpenContactBugTest.invitationConnectsAReplacementAfterARestoreHasLostTheFirstIntroduction` checks that an invitation works too.

The second parity has changed every seed's disk operations, and the two seeds no longer match. The check is unchanged, so other seeds can; none is known.
