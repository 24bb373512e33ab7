# Spreadsheet rows that share a name

**Problem.** A node knows a contact only by its name. `invite export` of `Ram,Ford` and `Ram,Ridge` creates `Ram` and `Ram (2)`, and an introduction creates `Ram-2`.
In a trial by a model, `send --to-file` with the original Ridge row wrote to the Ford worker and exited with 0. `--members-file` did the same. A later hire named Ram got no invitation, although the help promised a number.

| Option | Why not |
|---|---|
| Export a column of contact IDs | Files of earlier exports lack it, and other systems' staff sheets have their own `contact_id` |
| Number every namesake, so that no contact is plain `Ram` | Existing nodes have `Ram` and `Ram (2)`, and a hire would rename a colleague |
| Store the other columns, and match the village | A new stored field, and two namesakes can share a village |
| Number every taken name in an export | Exporting a staff sheet again after it has grown would invite everyone twice |

**Decision.** Refuse where two answers are plausible. A row stops `send` and `group` if its name fits several contacts, unless it has an invitation, which shows that an export wrote its name, or all of those contacts are recipients anyway.
An export refuses a row with a contact's name, and `--new-people` says that it is another person. It used to refuse only the first of two such rows and number the second, whichever was the new one.

**Cost.** These commands list the contacts first. A row still reaches the wrong person if its own contact was removed or renamed, and one namesake remains.

`group` also checks the member limit itself, and sends IDs: 40,000 names exceeded the request size, which hid the real limit. Tests: `RepeatedRowTest`.

**Rows with an invitation.** At first any row with a URI skipped the check. An independent test, by a model, showed two wrong recipients: a worker's own row for a second `Gita`,
and an exported row whose contact was removed and whose name was used again. The node forgets a URI once it is used, so the export now adds the column `contact_id`, and only
that exempts a row. Storing a hash of each invitation would also cover imported rows, but needs a field in every contact and in the API; such a row is refused if its name fits two.
Test: `RepeatedRowTest`.

**Rows that 0.4.0 exported** have an invitation and no ID. One is refused if a removed contact of its name is still blocked, as every connected one is by default.
It still reaches a successor of the same name if the first contact never connected, was renamed or unblocked, or its conversation was deleted, which erases the name. The node then has nothing that shows two people.
Comparing the row's URI with an open invitation would cover the days until the successor connects, for one request a row. [KB5](bugs/KB5.md) has since built that.
