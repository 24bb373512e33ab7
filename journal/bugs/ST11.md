# ST11: one sector that returns EIO stops the node, and its backup

**Found by.** an independent test of the store, by a model

**Symptom.** `outbox`, `backup export` and `run` failed with `Input/output error`.

**Cause.** Recovery took only wrong bytes for damage. A read error in a key file, the watermark or a small state file was fatal too.

**Fix.** `FileStorage` reads a log file again sector by sector, and returns zeros for a sector that fails three times while another block of the file is readable. Treating every error as zeros was rejected: recovery would discard a segment after a passing outage. A damaged file is copied before its next change. An unreadable small file counts as a damaged one.

**Cost.** Up to three reads of each bad sector.

**Test.** `BadSectorTest`
