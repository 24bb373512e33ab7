# PG48: five small faults of the chat page

Found by an independent test of the pages, by a model.

| Symptom | Fix | Test |
|---|---|---|
| A group of hundreds needed a tap for each member | "Select all", which applies to the matches of the search | `GroupTest.selectAllAppliesToTheMatchesOfTheSearch` |
| A draft lost its urgent mark at a reload | The node stores the mark, in the byte between the key and the text, so older drafts read as before | `DraftTest.urgentMarkStaysWithTheDraftUntilItIsSent` |
| A team's creator could only remove it, with its messages | It has "Leave group" too. A list's creator cannot leave, in the core either | `GroupTest.creatorLeavesATeamAndKeepsItsMessages` |
| A backup's password kept a space that the keyboard had appended | The page trims it. The app's restore tries the password as typed, and then trimmed, so earlier backups open | `DeviceTest.spaceThatAKeyboardAppendsIsNoPartOfTheBackupsPassword`, `SetupActivityTest` |
| `#/members/ID` of a person and `#/chat/%` threw | Both show the conversations. No route needs decoding | `GroupTest.routeThatFitsNoScreenShowsTheConversations` |
