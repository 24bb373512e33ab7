# TC8: a text in a script without spaces was rejected

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** Eleven Chinese lines of 60 characters got 413, and 0.5.0 accepted them.

**Cause.** Each line counted as a word that must stay whole, and took a half-empty part.

**Fix.** If cuts between words need too many parts, the splitter cuts at line break opportunities outside runs of ASCII, and then as 0.5.0 did.

**Cost.** Such a text is split up to three times, and the last method can cut a token.

**Test.** `TextSplitterTest.linesThatEachFillHalfAMessageShareParts`.
