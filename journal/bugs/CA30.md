# CA30: a small, full relay keeps only the padding of each Wi-Fi upload

- **Found by:** the test for [CA29](CA29.md).
- **Symptom:** Once a relay with `--storage-bytes` below about 1.3 MB was full, no message of a Wi-Fi visit reached the next visitor.
- **Cause:** One upload was over a quarter of the log, so its half hour counted as a flood and lost its oldest blocks. Those are the upload's first, which have its envelopes.
- **Fix:** A busy half hour drops the [last tiers](../relay-crowd.md) of its uploads first. An earlier attempt failed: with an upload that never displaced its own blocks, and lost its last ones instead, the test passed. But in the scenario of `DeliveryRegressionTest`, whose phones have 150 kB,
  delivery between districts fell from 73.5% to 68.4% with relays of 150 kB, and from 73.3% to 69.9% with 600 kB (means of 8 seeds). The cause was not found, so that was undone.
- **Cost:** See that entry.
- **Test:** `BlockLogTest.uploadOfOverAQuarterOfAFullLogKeepsItsFirstBlocks`.
