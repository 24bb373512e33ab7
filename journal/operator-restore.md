# A restored operator's directory

**Problem.** The file with the highest serial number wins, so a copy that had missed an update could undo its revocation (OP12, OP38). Release 0.4.0 warned,
and merged a missed file by itself, in 778 lines that guessed for each row and setting which copy had changed it. Without a history the guess dropped a village (OP62).

## Signing

A copy cannot know that it is current, so it asks: `network confirm`. `--yes` was rejected as the confirmation, since scripts always pass it. The evidence is a
marker that each change renews. The node's own restore warning was not enough: it is absent when the node is created anew, and lasts for days after a confirmation.
It still decides for a directory of 0.4.0, which has no marker. The marker has no symbolic link, which `cp -a` could not write to a FAT stick.

An independent test, by a model, then restored with `cp -r backup/* net`. The shell skips hidden files, so the marker stayed intact, and the copy signed. Visible names would
only move the hole to a restore of selected files. The directory now keeps a hidden copy of its last file: if both the records and the node are behind it, that is a restore,
and they catch up from it.

## Getting a missed revocation back

The operator can confirm wrongly. The options were reasoned, not built:

| Option | Fault |
|---|---|
| Nodes refuse a file that lacks one of their revocations | Stops the copy's own revocations, and splits the network silently |
| Order files by their number of revocations | Loses one side if both have revoked |
| A restored copy signs fractional serial numbers, which lose to any missed file | Changes the serial number in the API, the editions and the reports; each further restore needs another level |
| Nodes pass on single signed revocations | Stored files have no such signatures, and the operator also needs the missed replacements |
| Phones keep the displaced file beside the latest, and pass it on | Chosen |

The second offer follows only a valid sealed offer, so a peer without a worker key sees no difference. Equal serial numbers caused no transfer at all,
so the sealed offer now has the sum of the revoked numbers: 4 bytes in each encounter between phones. Until the merge, the revoked phone has the copy's keys.

## Merging

Only `network update` merges, after a confirmation. Revocations are a union. The rows are the operator's answer, not a guess, and a village of either copy keeps its numbers.
Revoking both replacements of a name that both copies had revoked would be safest, but costs a visit each time; the directory's stays, and the other is named.

**Given up.** Settings, the office and routes no longer merge item by item; each difference is printed. A courier that both copies enrolled keeps one code.
Zones were at first always planned from the higher file, which was a wrong guess: an independent test, by a model, showed two villages that only the other copy had
added swapping their IDs. That copy's zones now apply if the spreadsheet is its own. With any other spreadsheet they can still change, and each change is printed.

**Test.** `DirectoryRestoreTest`, `MissedRevocationTest`.
