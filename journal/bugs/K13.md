# K13: without birth times, `chmod`, `touch` or `cp -al` counts as a restore

**Found by.** a review of the documented limits, by a model

**Symptom.** The node dropped its carried copies, and refused the messages on their way to it.

**Cause.** The only evidence was the status-change time of one regular file, which all of those change.

**Fix.** The marker has two anchors, of which one unchanged is enough: a directory, which gets no hard link, and a symbolic link, which `chmod` and `touch` do not change. Excusing a changed time by a changed mode or owner was rejected: ext4 reuses inode numbers, so a real copy could pass, and then deliver twice.

For `chown -R`, the inode numbers alone were tried as evidence. They differed after each of 20 restores with tar on a busy disk, but a file system may reuse them, and then
every attribute that Java can read is the same after `chown -R` as after a restore: old number, new change time. Only the inode's generation differs, which needs native code.
Of the two errors, a false restore is the safe one.

**Cost.** Partly fixed: `chown -R` changes every inode, and still counts as a restore there.

**Test.** `ChangeTimeMarkerTest`; `changeOfOwnerIsNoRestore` is expected to fail
