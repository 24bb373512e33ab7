# GR173: a team's conversation can show an active member as having left (fixed)

**Found by.** A test of the chat page on real daemons, at 39c3e17c. No message is affected, and `group members` is right.

**Steps.** Cai leaves a team. Its creator adds Cai and Dawa in one command. Dawa's conversation and `member_changes` show that Cai has left, and not that Cai has joined, although Cai reads what Dawa writes.

**Cause.** `ContactViews.followsAddition` decides for each fact alone. A Leave has no time and only its Bind's position, so it always counts; the Bind after it is not later than Dawa's, and is omitted.
So a new member also sees each earlier leave of its contacts, dated at its own addition.
The cutoff is the node's latest Bind, so a member that is added again loses the lines of its earlier membership, whose messages it keeps.

**Fix.** A fact that precedes the node's addition removes that member's earlier lines, and the cutoff is the node's first Bind.
A contact that left before the addition and never returned is still shown as having left, at the time of the addition: true, but not new.

**Tests.** `MemberChangeTest.activeMemberIsNotShownAsHavingLeft` and `memberThatIsAddedAgainKeepsItsEarlierChanges`.
