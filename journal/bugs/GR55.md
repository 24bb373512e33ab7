# GR55: a handshake goes to a home that the contact has left

**Found by.** The fault simulator's `extended` seeds.

**Symptom.** The contact stayed `connecting` for 3 to 6 days, or for 6 h and more with a pending message.

**Cause.** The named zone was outdated, and the node waited for a search:

| Case | Seeds, from 2000000000000 |
|---|---|
| A block discards the contact's zone updates | 1024, 3289, 100406 |
| Two members have left the roster's zones; also if they accept each other before the team, or their second zones become their homes during the handshake | 500093 |
| The inviter has moved since the invitation | 101354, 501135, 601358 |
| A backup names a contact's former home, or lacks the channel to a member that has moved | 600380, 600278 |
| Two moved contacts were introduced twice, so their offers have no date | 800350 |
| Both have moved, and their first searches have expired | 401142 |

**Fix.** The first search is immediate wherever something suggests a move: after an unblock; for a member whose own entry names a former home or precedes its restore; for an invitation of an earlier day; after a move during a handshake;
and after a restore, for each contact that the backup has not heard for a day. Any other unanswered handshake or move is searched for after the reply timeout, and twice more within 3 days each.

Three cases still wait for that timeout, or half of it with a pending message. Nothing suggests that an inviter has moved on the day of its invitation, or a contact during a handshake or on the day of a backup. And a restored node with over 128 channels would fill its store with searches before it had sealed every reset.
A search with every first handshake would cost 48,000 envelopes in a team of 64, and was not built.

Three seeds failed at 49cfa121. They pass at e699ecda only because their runs have changed; the causes, from each handshake's destinations, remain:

| Seed | Cause | Attempt |
|---|---|---|
| 2000000901873, 2000001001896 | A node is restored from a backup that is under a day old, and its contact has changed zones since. Nightly power-offs have raised the reply timeout to 60 h and more | Searching at once after every restore passes the test. Not kept: it costs 12 envelopes for every contact, although few move within a day |
| 2000001002662 | The contact has moved, and has a newer session than the backup. The first search has only the reset, which it cannot read; the probe follows 2 h later, and waits 12 h for the second search | Repeating the first search with the probe passes the test. Not kept: most round trips through carriers exceed 2 h, so it would triple the searches of most restores |

Of the 6,000 seeds from 2000000900001, two fail at e699ecda. One is [GR126](GR126.md). In 2000000903755, a restored node waits for a contact that is on a trip; I did not trace its handshakes.

**Second fix (0.6.0).** Both dropped attempts of that table are now in: a restored node with at most 128 channels searches at once for every contact, and a first search is repeated with the probe.

A search with every accepted invitation passed its test too, and was dropped: a backup from before the search reused the lost disk's addresses (`RestoreTest.backupFromBeforeTheHandshakeCompletedRecovers`). So an inviter that has moved on the day of its invitation is still found late.

**Cost.** 12 small envelopes for each of those events, and for each contact at a restore; up to 24 more with the probe, and up to 96 if the contact stays silent. An inviter that is often switched off dates its invitations earlier, so they all count as old. One flag in the channel record.

**Test.** `ContactSearchTest`, `MovedMemberTest`, `PairHandshakeTest`; `OpenContactBugTest.invitationOfAMovedInviterConnectsWithoutATimeout` is expected to fail.
