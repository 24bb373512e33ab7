# FD110: long texts were cut inside doses and URLs

**Found by.** The tester of other products' public reports.

**Symptom.** `10-15 ml` became `10-` and `15 ml`.

**Cause.** The splitter took the last opportunity for a line break.

**Fix.** It cuts after white space. Only a word that exceeds a message is cut, outside a run of ASCII if possible, and between grapheme clusters. A first version also cut before white space, which was then lost; the test with Kannel showed that.

**Cost.** A text with long words can take more parts.

**Test.** `TextSplitterTest.tokenAtTheLimitStaysWhole` and `emojiSequenceStaysWhole`.
