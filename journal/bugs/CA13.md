# CA13: one wrong date stops a relay's deletions

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** After one visit under a date a year ahead, no later block was deleted after 76 h.

**Cause:** Expiry stopped at the first half hour that had not expired, and each restart moved the future one to the present.

**Fix:** Every half hour is checked. One in the future expires with any that arrived after it, or after 76 h of uptime. Clamping its date was
rejected: under a clock that is behind, it would age valid blocks.

If the newest half hour is in the future, the relay appends a blank index under the present date, so the rule also holds without a later upload and across restarts.

**Cost:** 101 bytes for each correction.

**Test:** `BlockLogTest.uploadUnderADateThatIsTooLateDelaysNoDeletion`, `lastUploadUnderADateThatIsTooLateIsDeletedDespiteDailyRestarts` and `clockThatIsBehindForAWhileDeletesNoBlockEarly`.
