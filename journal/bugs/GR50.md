# GR50: a restored creator's short block does not remove a member of a lost team

**Found by.** the fault simulator (seeds 2000000002501 and 2000000003982).

**Symptom.** A creator restored a backup without its team, blocked and unblocked a member, and regained the team. The member was still in it.

**Cause.** The block alone recorded that it followed a restore ([K46](K46.md)), and the unblock erased it.

**Fix.** The contact keeps that time, and each of its entries from before that restore gets a removal.

**Cost.** A byte in each contact's record, and four more after such a block.

**Test.** `ExclusionTest.blockThatEndsBeforeALostTeamReturnsStillRemovesTheMember`.
