# The bulk path against its roofline

Weighted replication moves over ten times as many envelopes as spraying did, so the cost of one cache
copy decides a phone's battery and the replay's duration. The targets are 2 microseconds of CPU per
envelope and side, within 2x of the roofline, and 40 bytes of memory per stored copy.

    mvn -q -Dquick -pl core test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -Xmx2g -XX:+UseSerialGC -cp core/target/classes:core/target/test-classes:$(cat core/target/classpath) \
      org.driftpost.core.carry.BulkPathBenchmark

The benchmark moves 16,000 envelopes of 135 bytes between two real nodes, in frames of 1,200 bytes, with
Conscrypt and a disk in memory. It times every call on each side, the handshake, offers and close
included. Figures are the best of 12 runs on one core of a busy AMD EPYC, with JDK 17.

| Primitive | Microseconds per envelope |
|---|---|
| Frame AEAD (ChaCha20-Poly1305) | 0.143 |
| Unwrapping (AES-GCM-SIV, one call for each item) | 0.579 |
| Salted address hash (AES, in bulk) | 0.002 |
| Index insertion, growth included | 0.062 |
| Log: one copy and its CRC-32 | 0.012 |

| Side | Roofline | Measured | Ratio |
|---|---|---|---|
| Relay streams | 0.16 (AEAD, log) | 0.51 | 3.3 |
| Phone receives the stream | 0.80 (all five) | 1.80 | 2.3 |
| Phone offers and sends | 0.16 (AEAD, hash, log) | 1.10 | 7.0 |
| Phone receives copies | 0.22 (AEAD, hash, index, log) | 2.03 | 9.3 |

Three sides meet 2 microseconds and the fourth is at it. None is within 2x of the roofline, which counts
no selection, valuation, recipient lookup or link bookkeeping. The remainder has not been profiled. The
benchmark has no eviction or compaction, which a full store adds, and no real file system.

The index takes 30.4 bytes of heap per copy, spare capacity included (100 indexes of 10,000 to 40,000
copies). The payload is on disk.

## What the capacity tests found

| Case | Before | Change | After |
|---|---|---|---|
| A relay with 60,000 envelopes on a radio: share fetched with 30 s every 8 h / 10 s every 8 h / 4 passes after 3 days (`AnnouncementBenchmark 7`; the release had 100 / 92.7 / 97.5) | 54.8 / 24.9 / 60.8, announced by weight | Newest uploads first, older ones rotating by the cursor | 89.1 / 78.3 / 79.7 |
| | | Announce each envelope at three visits | 98.9 / 80.9 / 78.5 |
| | | An isolated phone also requests matches of earlier pages | 100 / 93.4 / 97.8 |
| Live heap of a full 8 MB relay with 32 streams, its peers and its disk | 61 MB | A stream lists only what it will send, and no slots | 41 MB |
| Wi-Fi seconds a day under an owner's limit of 4, against 174 without it | 115 | At the limit, budget 625 bytes/s instead of an eighth of the link | 8.9 |

With the final constants (commit 93e8393) the first case gives 100 / 91.7 / 96.9.

In 10 s of Wi-Fi, records of wrapped items fill 96% of the link, and records of copies between phones 93%
(`ThroughputTest`, on a link without latency).
