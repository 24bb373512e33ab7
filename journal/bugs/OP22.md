# OP22: The 65th one-time code cancels the first

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Its holder stayed `pending`.

**Cause:** A full list dropped its oldest code.

**Fix:** It drops the oldest redeemed code. With 64 open codes, `network invite` is refused.

**Cost:** None.

**Test:** `RevocationTest.oneTimeCodeBeyondTheLimitIsRefused`.
