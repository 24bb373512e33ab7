# GR2: an invitation and a team give one phone two contacts

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** Two phones accepted a team while their invitation travelled. One then had two `established` contacts for the other, and messages to one of them expired.

**Cause.** An invited contact has no key until its handshake, and nothing compared that key with the other contacts. The other end had one session for the two.

**Fix.** A first handshake that succeeds with a known device gives its session to that contact, which takes over the invited one's name, ID, messages and lists (`Reconnections`, `ContactMerger`). The inviter then sends a probe at once, so crossed handshakes end in a pair handshake. The invitee runs the handshake on an unlisted channel, and keeps the old session until the answer.

Rejected: resetting the invitee's session at once, because a used, withdrawn or forged invitation would end a working channel; and refusing every such invitation, because only the inviter knows whether the old channel still works. Two first attempts were wrong. Renaming at the acceptance let a forged URI direct a new name to the old session. Keeping the old name at the inviter broke programs that send to the invitation's name, so both names now work.

**Cost.** One probe for each reconnection. A second invitation of a device that has not answered the first is refused. A peer on 0.3.0 still makes a second contact; see [GR25](GR25.md).

**Test.** `DuplicateContactTest`, with 60 random orders of crossed handshakes; `invitation_during_team_join_never_delivers.py`, `two_replacements_leave_dead_contact.py`.
