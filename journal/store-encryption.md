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

## Key rotation

Flash keeps the pages of a deleted segment, so erasure also changes the key.

| Option | Cost per deletion | Why not |
|---|---|---|
| A key per file, in a keyring | One small write | The keyring is rewritten for every new segment, which scatters each key over many old pages |
| A wrapped key in each file's header | One fsync per file | Changes the file format, and writes in place |
| Re-encrypt the log | 33-50 ms at 1 MB, 106-297 ms at 8 MB, 307-417 ms at 64 MB | Chosen |

Only the last was built (`StoreFilesBenchmark`, three runs, ext4 on a loaded machine). The key file holds both keys meanwhile. A check
value in the nonce tells which one a file uses, so the file format is unchanged, and it also corrects a flipped bit in the nonce, which
would otherwise cost a whole segment. The key file has a mirror for the same reason.

Cache files are most of a phone's store and hold only others' envelopes, so they have a key that stays, and skip the atomic rewrite and
its two fsyncs: 0.8-1.1 ms for a new file of 1 MiB, 1.6-2.1 microseconds for a random read of 200 bytes.

## Keystream buffers

Each read allocated its counter blocks and its keystream, twice the size of the data. Two reused buffers of 4 kB cut the allocation of opening a full phone with
4,000 contacts from 101 to 63 MB (`scripts/run-benchmark phone 4000`, C1 only). The CPU time stayed at 0.85 s.
