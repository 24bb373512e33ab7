# One copy of a store over another

**Problem.** `cp`, `tar` and `rsync` delete no file, so a copy over a node or over an earlier backup leaves the segments of two states.
Release 0.4.0 guessed which copy came last, from the watermark files and a file `.history`, and deleted the other. Each repair of that guess
moved the error to another order of copies (ST24, ST29, ST31, ST33, ST37 to ST39), and four remained (ST29, ST32, ST35, ST42): two
histories that need opposite answers can leave the same files.

| Option | Result |
|---|---|
| A better guess | Impossible where the files are equal, as in ST35 |
| Guess, and move the other state aside | Erasure and key rotation would have to reach it, and the owner would still read the wrong state |
| Refuse every directory with two watermark files | Simplest, but it refuses a repeated backup that has only one state |
| Refuse unless there is one history and one whole state; the owner selects | Chosen |

`store states` opens each state in memory and prints its counts, since a segment's number tells the owner nothing. There is no option that
replays all segments: the last state, with its shortened segments, already is the damaged one.

**A relay** selects its newest whole state. Each state has its certificate and its channel, and a restore drops its copies anyway.

**A command that only reads** opens a copy in memory. Before, `status` on a backup directory committed a restore there, after which `cp -u` skipped the
node's older files. The copy in memory is now an overlay, so its size does not follow the log's. It does not respond to the restore,
because `backup export` would then save that response.

**Crashes must not look like copies,** since Android has no command to resolve a refusal. Marking a directory used to create the new watermark file
before it deleted the old one, which a crash could turn into two histories. It now deletes first; without any, the directory opens as a restore.
A retired segment that a crash left, and whose end marker was then damaged, would look like an earlier head, so only an undamaged head causes a refusal there.

**Cost.** A backup directory that is written repeatedly without `--delete` usually needs one `store select`. An interrupted copy of another
history needs a [fingerprint](bugs/KB2.md) to show as incomplete.
`.history` is gone, and with it one write for each commit.

**Test.** `OverwrittenStoreTest`: each directory opens with the last copy, or is refused unchanged and offers that copy as whole.
