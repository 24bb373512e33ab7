# GR52: declining a second invitation to a group hides its history

**Found by.** An independent test of the chat page, by a model.

**Symptom.** The conversation of a group that the member had left was gone, and its texts stayed on the disk.

**Cause.** Declining removed the group, as it does at a first invitation.

**Fix.** A group with messages returns to `left`.

**Cost.** A removed group whose messages were kept also returns to the list.

**Test.** `GroupInvitationTest.decliningASecondInvitationKeepsTheHistory`; `declined_rejoin_hides_history.py`.
