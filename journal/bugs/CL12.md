# CL12: alphabets above U+FFFF got 57 letters

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** 200 letters of Adlam or Newa were refused as 800 bytes.
- **Cause:** ICU's compressor never defines SCSU's extended windows, though its decompressor reads them.
- **Fix:** A second candidate encoding uses them, and the shortest that decodes to the text wins. Earlier releases decode it. SCSU has no window for U+3400 to U+DFFF, so docs/cli.md states those scripts' limits.
- **Cost:** None.
- **Test:** `MessageTextTest.twoHundredLettersOfASupplementaryAlphabetFit`
