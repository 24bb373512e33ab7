# PG12: saving the members adds one again that has just left

**Found by.** an independent test of the chat page, by a model.

**Symptom.** A member's leave arrived while Change members was open. Saving another change added that member again.

**Cause.** The page sent the whole list as it was when the screen opened.

**Fix.** It reads the members again, and applies only the owner's ticks.

**Cost.** One more request.

**Test.** `page.GroupTest.memberThatLeavesWhileMembersAreEditedIsNotAddedAgain`.
