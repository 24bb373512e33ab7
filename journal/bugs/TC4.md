# TC4: a repeat across the upgrade duplicated a long text

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** A text of two parts that 0.5.0 had stored got new IDs, and was shown twice.

**Cause.** The fix of CN16 changed the keys of the parts, and that of FD110 the cuts.

**Fix.** The bridge also passes the cuts of 0.5.0, as `previous_texts`. If the outbox has all of them under the old keys, those are the request's messages. The node cannot derive them from `texts`, since white space at a cut can be lost.

**Cost.** One parameter, and one lookup for a long text. If 0.5.0 had stored only some parts, the whole text is sent, since those could belong to another text with the same `id`.

**Test.** `test_repeat_finds_the_parts_that_were_stored_one_by_one` in `tools/bridge-test`.
