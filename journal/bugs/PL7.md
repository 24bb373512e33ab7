# PL7: on FAT, each remount is a false restore

**Found by.** an independent review of the platform code, by a model

**Symptom.** By the sources, a node on a USB stick drops its copies and refuses messages after each remount.

**Cause.** FAT numbers an inode anew whenever it loads it.

**Fix.** Creating or restoring a node on `vfat`, `msdos` or `exfat` is refused. Such a file system cannot keep the files private either.

**Cost.** A node that is already there is unchanged. A FUSE driver does not name its format, and passes.

**Test.** `FileSystemCheckTest`; no FAT volume was mounted
