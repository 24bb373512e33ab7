# CN16: a reused ID dropped parts of another text

**Found by.** The tester of the connectors.

**Symptom.** Of a corrected long text, only the differing part arrived.

**Cause.** A part's key covered only that part's text.

**Fix.** It covers all parts. The key of a short text is unchanged.

**Cost.** A long text that was first sent before the upgrade, and repeated after it, arrived twice, until [TC4](TC4.md).

**Test.** `test_long_texts_with_one_id_share_no_part` in `tools/bridge-test`.
