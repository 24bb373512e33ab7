# The slowest features on large inputs

## Problem

`FeatureBenchmark` covered 9 operations. With all of them timed, no operation grew faster than its
input, but these stood out.

| Gap | Tried | Result by itself | Kept |
|---|---|---|---|
| A command took 0.5 s for a millisecond of work | A dynamic class data archive | 0.44 to 0.34 s. JDK 17 leaves picocli's old class files out | No |
| | A static archive from the class lists of three commands | `status`, alternating: 0.45-0.59 to 0.33-0.40 s. It adds about 3 s to a build | Yes |
| A daemon with a 64 MB heap refused to back up 57 MB, and the node waited for any backup | Open each file, note its size, and stream from those descriptors on the request's thread | 0.2 s | Yes |
| Importing 16 million contacts took 124 s | A better hash of the pair, and one string per ID | CPU at 3 million rows, alternating: 27.2, 29.3, 27.0 to 23.4, 25.1, 23.2 s | Yes |
| A spreadsheet takes 2 to 6 times as long through a daemon | HTTP keep-alive | 600 rows: 4.3, 3.1, 2.9 to 3.1, 2.4, 2.4 s | No |
| A 100,000-message inbox takes 2-3 s through a 64 MB daemon | A profile | 59% is garbage collection: the list takes 14 MB of a heap that has 16 MB left | See [paging and batches](paging-and-batches.md) |

Keep-alive was refused because a request on a dead connection may or may not have taken effect, while a
refused connection has not. The client waits for 79% of its time, so only a batch operation would gain much.

A snapshot keeps deleted segments on the disk until its client finishes or leaves. A segment that
shrinks meanwhile, after a failed write, fails the transfer.

## Every feature through every interface, in release 0.2.0

Each cell is the median of three calls in milliseconds, on a **usual** phone (40 contacts, 2,000 messages, 300 relays) **/ ten times** that. The machine is an
AMD EPYC with 32 shared cores at a load average of 40-55, so a factor of two is noise. The daemon has a 64 MB heap and the C1 compiler only.

| Feature | Library | HTTP | Command, daemon | Command alone |
|---|---|---|---|---|
| Open | 40 / 81 | 1,443 / 1,496 | | |
| Status | 1.1 / 1.3 | 10.0 / 5.0 | 388 / 360 | 904 / 845 |
| List contacts | 5.1 / 1.2 | 27 / 11 | 491 / 422 | 921 / 872 |
| Accept an invitation | 4.2 / 1.4 | 20 / 10 | 499 / 380 | 906 / 859 |
| Remove a contact | 19 / 8.8 | 27 / 12 | 564 / 428 | 634 / 898 |
| Send | 2.4 / 0.7 | 15 / 4.5 | 542 / 382 | 660 / 912 |
| Rename | 0.8 / 0.5 | 7.1 / 4.2 | 609 / 422 | 710 / 903 |
| List conversations | 5.1 / 7.6 | 15 / 14 | 569 / 488 | 767 / 952 |
| One conversation | 3.2 / 0.9 | 26 / 7.3 | 580 / 439 | 663 / 906 |
| Save a draft | 3.5 / 0.4 | 17 / 4.6 | 533 / 409 | 639 / 845 |
| Mark a conversation read | 2.1 / 1.4 | 22 / 4.8 | 547 / 430 | 615 / 809 |
| Outbox by state | 2.0 / 0.4 | 13 / 3.6 | 484 / 421 | 681 / 871 |
| Cancel | 2.5 / 0.7 | 5.9 / 4.9 | 434 / 422 | 650 / 918 |
| Resend | 2.0 / 0.6 | 8.4 / 6.6 | 484 / 441 | 659 / 834 |
| Delete a message | 26 / 6.6 | 25 / 11 | 518 / 371 | 683 / 844 |
| Delete a conversation | 27 / 33 | 28 / 29 | 455 / 437 | 663 / 917 |
| Set the retention | 0.6 / 0.2 | 5.2 / 3.2 | 397 / 363 | 634 / 752 |
| Whole inbox | 7.0 / 39 | 75 / 381 | 543 / 1,186 | 756 / 1,314 |
| State a trip | 16 / 4.9 | 11 / 11 | 540 / 495 | 735 / 1,126 |
| Install a network file | 42 / 81 | 43 / 263 | 761 / 967 | 879 / 1,410 |
| Backup | 9.2 / 23 | 9.5 / 46 | 971 / 1,551 | 1,070 / 1,914 |
| Restore |  |  |  | 1,206 / 2,272 |
| Status, encrypted store |  |  |  | 1,187 / 1,253 |

```sh
./driftpost --version
mvn -q -Dquick -pl cli -am test-compile dependency:build-classpath -Dmdep.outputFile=target/test-classpath
java -cp "cli/target/test-classes:cli/target/driftpost.jar:$(cat cli/target/test-classpath)" \
  org.driftpost.cli.node.FeatureBenchmark 40 2000 300 400 20000 3000
```

- A command spends about 0.3 s starting the JVM. Without a daemon it also reads the whole store, and Argon2id adds about 0.5 s for an encrypted store or a backup.
- Deleting rewrites the log segments that held the data.
- An inbox above an eighth of the heap is read twice, to sort it in bounded memory. The whole-inbox row always read it twice; reading it once saves a command about a quarter.
- With 4,000 contacts and 100,000 messages, `curl` gets all conversations in 0.07-0.2 s, one conversation in 0.04 s and the whole inbox (37 MB) in 5 s. Deleting a conversation of 2,500 messages takes 0.7 s. These are single calls.

`DaemonBenchmark` measures the start and the send latency of a full relay, and `scripts/time-bulk-commands ROWS` the spreadsheet commands.
