# GR51: a team's message expires before the search for a member that has moved

The same bug as [SE13](SE13.md). The fault simulator found it too (seeds 2000000003812 and 2000000003971); `MovedMemberTest` shows that case.
