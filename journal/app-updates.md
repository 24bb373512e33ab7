# The app's updates

The APK has 1.96 MB, which is 31 segments, or 90 s of Bluetooth. Most encounters are shorter, so a download must resume from any peer.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are segments kept? | A file each, beside the store | In the cache: they would compete with messages, and add a case to eviction, offers and compaction. One sparse file: it needs a second record of what is valid |
| How is a segment verified? | 16 bytes of hash for each, in the signed network file: 496 bytes for this APK | A Merkle tree saves those bytes, but needs proofs in each transfer. Only the whole APK's hash: one false segment would void the download, and nobody could tell which |
| Who speaks first? | The node that lacks a segment | Offers: every encounter would pay for ever, though nearly all phones are complete nearly always |
| Which segment? | One chosen by the link's seed | The first missing one: neighbors would all hold the same prefix, and have nothing to exchange |
| Between gateways | Hop by hop through the hub, which keeps a copy | End to end: the office's gateway would upload it once for each district |
| How does the operator's command learn the version and the certificate? | A properties file in the APK, and the JAR signature, which the JDK verifies | A parser for the binary manifest and the APK signing block. The phone does not rely on either value: it asks Android |
| Private travel | Erases a partial download at the border | Keeping it: the set of segments identifies a phone to a holder of two zones' keys |

## The spread

One district (`highlands` 0.05, four days, 1b15cc5d) gave 20, 76, 83 and 88% of the phones after each day, which suggested a long tail. A whole week of two districts (0.1, c144b63e) passed 90% on day 3:
[the curve](../docs/measurements.md#the-apps-release). Each is one run, and the tail's difference was not traced.

## What the checks do not show

- Nothing ran on a phone. Robolectric supplied the package manager's answers, and Android's installer was never opened.
- The replay gives overlapping encounters fixed shares of a radio. So a segment on one link does not slow another link there, and the cost in delivery is a lower bound. A node does pause all segments while any of its rounds has traffic.
- A release's airtime counts toward the daily level of a stay, like all resident traffic.

## A wrong test

The invariant for worker links first passed with its rule removed. The scripted peer never ended its round, so no segment could have been sent on any link. It now does, and `scripts/check-removed-rules` has the control.
