# Store encryption

**Problem.** The store appends, truncates and reads at any offset, and counts every byte against a hard cap. A stream cipher keyed by file and offset repeats
its keystream when a torn tail is dropped and the offset is written again. Flash may keep both versions. A power loss can also shorten a file with no call to
`truncate`, so the wrapper cannot know which offsets were used before it was opened.

| Option | Overhead | Why not |
|---|---|---|
| An AEAD frame per append | 32 bytes per commit, on records of 36 bytes and up | The store does not count it, so the cap breaks. It needs a frame index and its own torn-tail rule |
| A table of (offset, nonce) per file | About 24 bytes per opening of the node | Each command without a daemon opens the node, so the overhead has no useful bound |
| AES-CFB8 | None | One AES call per byte, and a rewritten offset still repeats one byte of keystream |
| AES-CTR; rewrite the file under a new nonce before the first append after opening, truncation or failure | 12 bytes per file; one segment copy per opening | Chosen |

The overheads are calculated; only the chosen option was built. The rewrite is an atomic rename, so a crash leaves either nonce with its own ciphertext.
The price is that nothing authenticates the files. That fits the threat, a lost phone: whoever can change its disk and hand it back can change the program too.

## Restore marker

An inode number alone fails, because ext4 reuses it when a directory is deleted and copied back. Java 17 does not reliably report the birth time. The
status-change time cannot be set by any copying tool, so the marker records it. A marker that never changes would be skipped by `rsync`, so it is renewed at each
opening and closing. `chown -R` therefore counts as a restore; that costs messages in flight, whereas a missed restore delivers twice.
