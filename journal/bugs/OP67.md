# OP67: relays fall silent when the office's former zone merges into another

- **Found by:** an independent test of variants of earlier bugs, by a model.
- **Symptom:** After the office had left zone X, an update merged X into Y. The office read no further report of any earlier relay.
- **Cause:** A sender resolves a retired zone to its successor, but the recipient tested its former and announced zones unresolved. A worker's unconfirmed former home, an invitation's zone and a backup's zones had the same gap.
- **Fix:** The recipient tests such a zone and its successor, since the sender may have either file. The reply timeout and the order of direct offers also resolve a contact's home. The other comparisons of unresolved zones can only repeat an envelope.
- **Cost:** One more zone's addresses for each such channel. If Y then merges too, a sender with the file between the two merges is not read until it has the later one.
  Tried: the recipient also tests every other retired zone with the same successor. That passes the test, but the file does not say which of them lay between, so each such channel would test
  as many zones as have merged, also after a single update. It was not kept, as that cost was not measured.
- **Test:** `RetiredZoneTest`; its `messageFromASenderWithTheFileBetweenTwoMergesArrives` was expected to fail.

## In release 0.6.0

The variant that was tried is now in. A channel that still names a retired zone tests the addresses of each zone that has merged into the same successor: with k of them, k + 1 zones instead of 2, until the contact has confirmed the new zone.
That is a count; the time was not measured. Other channels test no more than before.
