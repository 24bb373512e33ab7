# LD23: after `invitation_used`, a team never connects the two phones

**Found by.** an independent test of a recorded load, by a model.

**Symptom.** Two members never got each other's messages if one had earlier tried a used invitation of the other. An introduction was dropped too.

**Cause.** The rejected contact has the inviter's key, so it counted as connected, but it neither starts nor answers a handshake.

**Fix.** An accepted team starts a pair handshake on that contact, and an introduction makes it `introduced`. Beside it, the rejection no longer turns a cancelled message into a refused one.

**Cost.** None.

**Test.** `ReplacementReportTest.contactWhoseInvitationWasUsedConnectsByATeamOrAnIntroduction`; `used_invitation_blocks_team.py`.
