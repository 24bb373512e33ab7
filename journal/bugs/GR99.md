# GR99: confirming an offered phone that is already a contact ends its working channel

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** After the confirmation, messages expired in both directions until the other person also confirmed a reconnection.

**Cause.** The merge discarded the session and started a pair handshake, which a peer accepts unasked only before its third key update.

**Fix.** The merged contact continues that session, with its message numbers, gaps, pending receipts and pending decisions. The peer notices nothing. Merging in the other direction was rejected: the device history, which tells which messages a restore has lost, belongs to the replaced contact.

**Cost.** Messages that waited for the replaced contact follow those to the other. The further contacts of a device of release 0.3.0 stay separate.

**Test.** `ReplacedMemberTest.confirmationKeepsTheSessionOfAnOfferedContact` and `listsAndARestoreWorkOnTheKeptSession`, `accepted_offer_ends_working_channel.py`.
