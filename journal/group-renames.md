# Renaming an office's group

**Problem.** [FD123](bugs/FD123.md): a group's identity was its name in the sheet. A sync sends 250 rows in a request, and a list has up to 100,000, so no single request shows a large rename.

| Option | Result |
|---|---|
| Only ask before the sync | The messages are still lost |
| Defer moves to a new name until the sync is finished | A program's `PUT /v1/staff` would no longer take effect by itself |
| One request rewrites every row of the group | It takes several commits, and a kill between them splits the group |
| **Rename the group first, and keep the old name as an alias while a row has it** | Chosen. Every intermediate state is valid, and a repeated sync continues |

`GroupRename.detect` runs in `staff sync` on the whole sheet, and in the node on each request's rows. It needs over half of the remaining workers, so that one sync can also move and remove some. Nested lists that change together are matched by their Jaccard distance.
A wrong match loses nothing, and shows nobody an earlier message: each message is for the members at its writing.

**Names on phones.** Headers arrive in any order, and a new team may take a renamed one's name. A fact that only raises the log's position would have ordered them, but a list's member sees none of another's facts, and 0.5.0 has no subject without a head. So the header ends with a version, which 0.5.0 skips.
A counter in each group could not say which of two groups has a name now, so the version is the office's time.

**Restores.** A backup from before the rename has the old name, and the next sync repeats the rename on the same log. A backup from before the group's creation derives another key from the new name. The members then move, and their pending messages end as `refused`.

**First plan.** It kept a move for a name that an emptied group had. That loses the messages when a typing error is corrected back, so the empty group now gives its name up.
