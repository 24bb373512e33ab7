# CA30: a small, full relay keeps only the padding of each Wi-Fi upload

- **Found by:** the test for [CA29](CA29.md).
- **Symptom:** Once a relay with `--storage-bytes` below about 1.3 MB was full, no message of a Wi-Fi visit reached the next visitor.
- **Cause:** One upload was over a quarter of the log, so its half hour counted as a flood and lost its oldest blocks. Those are the upload's first, which have its envelopes.
- **Fix:** An upload never displaces its own blocks. Its last ones are dropped instead.
- **Cost:** None.
- **Test:** `BlockLogTest.uploadOfOverAQuarterOfAFullLogKeepsItsFirstBlocks`
