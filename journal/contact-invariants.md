# The invariants of contacts

Three reviews of the contact layer each found bugs that the previous patches had made. So the rules are now stated once, in `ContactModel`,
and `ContactConvergenceTest` checks them after each of 70 random steps on 2-4 endpoints: invitations, replacements, introductions, teams, decisions, blocks, restarts, restores and lossy carriers.

1. A confirmed device has one contact, and a contact changes its device only by its owner's action.
2. A name finds the same contact until the owner removes it or gives the name to another.
3. Each message is in one listed conversation, once, and in the order of writing.
4. A private message is read only by a device that its contact has had, confirmed, since it was written.
5. Two devices that have each other as contacts end up connected, and a delivered message is then present or reported as lost.

`-DfirstSeed` and `-DendSeed` select the seeds; CI runs 40. Leaving steps out (`skippedSteps`) shrinks a failure to about ten.

## What it found

At first, 18 of 400 seeds failed. `CrossedHandshakeTest` has the shortest cases.

| Symptom | Cause | Fix |
|---|---|---|
| A contact stayed `connecting`, although the device had this node as a contact | Its invitation was withdrawn, so nobody listened for message 1 | A probe after a day. It costs a second handshake if it overtakes message 1 at a device with an earlier channel |
| The inviter was on a session that the holder had dropped | A second invitation cancelled the first reconnection | Reconnections run side by side. An inviter that has known the device also probes |
| Both sides `established` on different sessions | Two replies of the same second, in the wrong order | A reconnection that another handshake has crossed verifies such a reply by a reset |
| Two replies with different keys to one message 1 | Only one abandoned handshake was remembered, and no confirmed one | Eight of either kind are |
| A pair handshake waited for its first repeat (fault simulator) | A probe started it in the second in which the device had last heard the ended session | Its envelope is sealed a second later |
| An introduction never connected after an earlier block or replacement | The device ignores its half; the responder did not store the zone | One test, `mayHaveHadSession`, selects the pair handshake |
| A name moved to another contact | A reconnection took a name that had become another's former name | It takes only a free one |
| A delayed message was shown after a later one | A merge renumbered messages that had left; a new session ranked a continued stream anew | The contact that has written to the device keeps its numbers; such a stream is ended by its sender, or resumed by its recipient |

## Still open

Of the seeds 20000-26999, 24612 and 25719 failed. The second was [GR92](bugs/GR92.md), and not, as first thought, a merge.
A stream's ID is unique only within one contact, so two merged contacts can both have numbered stream 0, and one of them must be renumbered; see also [GR32](bugs/GR32.md).
Three rules for choosing that contact left 4 of 5,000, 4 of 7,000 and 2 of 7,000 seeds failing. A unique first stream would cost 8 bytes in every message.

## Left as it is

A used invitation of a device that is already a contact shows no `invitation_used`. That problem means that sends are refused, and the contact's channel works.
