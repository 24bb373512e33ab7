# Keeping a stolen device out

[K60](bugs/K60.md) and [K59](bugs/K59.md) had proofs that no fix exists. Both proofs were about a node that lacks a piece of knowledge, so both fixes replicate it. The costs below are counted from the formats, and the rejected options were reasoned about, not built.

## The roster of a stolen creator

| Option | Result |
|---|---|
| Pass the report itself on to all members | One false report would hold the creator's private messages at people who never heard from its author |
| Drop the creator's later facts | Members' digests then differ for ever, and each team message causes an exchange of inventories. A fact that arrives before the report cannot be dropped |
| **Keep them, but count them as facts of an unknown kind** | Replication is unchanged, the result is the same in any order of arrival, and a withdrawn report needs no transfer |

Which facts follow the report? The creator's timestamps are the thief's. The reporter's head alone would undo a true removal that the reporter had missed, so each member also keeps what it had stored before the report's time.

A freeze that covers every removal lets a member, or the thief of a member's phone, veto its own removal with one tap. So a report never covers its own author. Two reporters cover each other.

## Decisions after a backup

| Option | Result |
|---|---|
| Tell the blocked device, which reminds the restored node | It learns of the block, and a thief need not comply |
| A copy at every contact | 229 bytes for each contact and decision: 9 MB at an office of 40,000 |
| A notice for each decision, keyed by the device | A replica sees that two decisions concern one device, and a restore costs a notice for each |
| One page, overwritten | A restored node's first decision overwrites the page that it has yet to get back |
| **Pages of a fixed size, keyed by incarnation and number, at four contacts** | 916 bytes for a decision, and no write conflict between two disks |

Holding every message until a replica has answered would close the remaining window. It was not built: each restore would delay all messages by a round trip through carriers, which takes days, and for ever if the replicas are gone.
