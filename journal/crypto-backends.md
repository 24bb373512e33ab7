# Choice of primitives and backends

## Problem

A replay has about 1 ms of CPU for an encounter, and uses the real cryptography.

## Measurements

Thread CPU time, best of 6 rounds, OpenJDK 17 on a shared AMD EPYC.

| Operation | BouncyCastle | Other |
|---|---|---|
| X25519 public key | 26 us | Conscrypt can only multiply the base point like any other: 27 us |
| X25519 agreement | 68 us | Conscrypt 27 us |
| ChaCha20-Poly1305, 238 bytes | 1.24 us | Conscrypt 0.59 us |
| AES-GCM-SIV, 238 bytes, with key setup | 18.5 us | Conscrypt 0.62 us |
| 64-bit PRF, per input in a batch of 1,000 | SipHash 19 ns | JDK AES-ECB 1.4 ns |
| 64-bit PRF, one input | SipHash 19 ns | JDK AES-ECB 26 ns, or 830 ns with a new key |

## Choice

One switch (`Backend.useProvider`) moves agreement and both ciphers to Conscrypt. BouncyCastle stays
the default, since it needs no native code, and a test checks that both give the same bytes.

Addresses use AES, which wins from about 50 inputs per key. The packet number mask uses SipHash,
because it has one input per frame and the key changes with each link.

AES-GCM-SIV is a library mode in both backends. RFC 5297 would have been our own composition.

## On daemons

Until 0.4.0 only the replay used Conscrypt. `driftpost run` now loads it on a thread of its own after the start, so neither the daemon nor any other command starts
later, and a processor without a library (32-bit ARM) keeps BouncyCastle and logs that. With `scripts/run-benchmark relay`, one run each on a busy machine,
a relay moved 63 MB per CPU second against 44 to 48, with 215 MB resident against 234. The relay's jar has the two Linux libraries.
The app keeps BouncyCastle: Android's own Conscrypt has these algorithms only from API 28 to 33, and no device was at hand to test it.

## Tuning in a replay

In a profile of `valleys` at scale 0.02, agreement took 10.3% of the CPU, public keys 6.1%, the
frames' cipher 13%, AES 5.3% and Rice encoding 2.9%. `deliveries.csv` stayed byte-identical.

Each row is one change by itself. A link is `LinkBenchmark` without records, both sides together:
thread CPU time in microseconds, in three alternating runs on a busy machine.

| Change | Link | Kept |
|---|---|---|
| None | 234, 161, 176 | |
| Raw X25519 keys. Parsing PKCS #8 made Conscrypt derive the public key too: 40 us an agreement, now 27 | 135, 141, 143 | Yes |
| The same, with public keys from Conscrypt's generic multiplication | 142, 153, 159 | No, although one run of it alone gave 27 against 34 us |
| The initiator tries a frame as message 2 first, which saves a failed read and two stack traces: 1% of the profile | 154, 161, 156 | Yes |
| No `updateAAD` call for empty associated data | 158, 173, 157 | Yes, though within the noise |

`AddressPrf` now keeps its key in two longs: one object instead of three, and a phone has about 250.

What gained nothing:

- Conscrypt's AES: 680 ns with a new key against the JDK's 740, and 340 ns against 27 for 16 blocks without one.
- A cache of key schedules: nearly every key is used once.
- Other ciphers for short frames: at 2 bytes, Conscrypt takes 530-730 ns, the JDK 640 and BouncyCastle 700.
- Fewer buckets and branch-free passes in the Rice page's sort: 366 against 374 ns for 104 values at best.

BoringSSL's fixed-base multiplication takes about 12 us (the difference in the second row), but Conscrypt exposes it only with a key that
it draws itself, and a replay must be deterministic. A link now costs 2 x (27 + 26) us of curve
arithmetic, which is about three quarters of its handshake.
