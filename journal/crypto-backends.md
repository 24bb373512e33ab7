# Choice of primitives and backends

## Problem

A replay has about 1 ms of CPU for an encounter, and uses the real cryptography.

## Measurements

Thread CPU time, best of 6 rounds, OpenJDK 17 on a shared AMD EPYC.

| Operation | BouncyCastle | Other |
|---|---|---|
| X25519 public key | 26 us | Conscrypt can only multiply the base point like any other: 38 us |
| X25519 agreement | 68 us | Conscrypt 38 us |
| ChaCha20-Poly1305, 238 bytes | 1.24 us | Conscrypt 0.59 us |
| AES-GCM-SIV, 238 bytes, with key setup | 18.5 us | Conscrypt 0.62 us |
| 64-bit PRF, per input in a batch of 1,000 | SipHash 19 ns | JDK AES-ECB 1.4 ns |
| 64-bit PRF, one input | SipHash 19 ns | JDK AES-ECB 26 ns, or 830 ns with a new key |

## Choice

One switch (`X25519.useProvider`) moves agreement and both ciphers to Conscrypt. BouncyCastle stays
the default, since it needs no native code, and a test checks that both give the same bytes.

Addresses use AES, which wins from about 50 inputs per key. The packet number mask uses SipHash,
because it has one input per frame and the key changes with each link.

AES-GCM-SIV is a library mode in both backends. RFC 5297 would have been our own composition.
