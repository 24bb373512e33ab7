# Restore detection and damage

**Problem.** The first marker recorded an anchor file's inode number and status-change time, renewed at each opening and closing. It was
wrong both ways. `chmod -R` and `cp -al` change that time, and cost every pending message. A live directory that `rsync` copied and put
back kept its anchor, and delivered twice. A zeroed tail looked like a torn write, since nothing outside the log knew its length.

| Option | Fails on |
|---|---|
| Inode number alone | `rm -r` and a copy back: ext4 reuses it |
| Inode number and birth time | Logs put back around an unchanged anchor |
| Also the log's length in the anchor's content | `rsync --inplace` and `cp -a`, which write into the same inode |
| The length in its name instead | An old hard link to the same inode |
| The length in both, and the directory's birth time | A rollback of the whole disk. Chosen |

The failures are reasoned; `RestoreDetectionTest` runs each tool against the chosen design. It costs a rename and a write per commit, and
no fsync, because a stale watermark is still a lower bound. A commit took 470, 390 and 312 microseconds without it, and 516, 381 and 331
with it (`StoreFilesBenchmark`, alternating).

Not every Java reports birth times; those that do not return the modification time. Setting that to 0 tells the two apart, and the first
marker remains as the fallback.

## Flipped bits

A damaged entry's type and ID cannot be trusted, so recovery had to assume a lost delivery record. A checksum per header would change the
format and add 4 bytes to each envelope. The CRC-32 instead locates one flipped bit, and nothing is lost. Random damage within one entry
of 300 bytes passes for such a flip with a chance of 2,400 in 2^32. Correcting whole bytes would make that 32 times likelier, and was
rejected. Only bytes known to be durable are corrected: a torn write that lacks one set bit would otherwise be reported as damage.
