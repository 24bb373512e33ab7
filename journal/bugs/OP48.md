# OP48: health misses a relay that lacks a key generation

- **Found by:** a review of the code, by a model.
- **Symptom:** An update that changes a setting and rotates the keys gives two editions one serial number. A relay with only the first was `ok`.
- **Cause:** A report had only the serial number.
- **Fix:** It also has `gen`, and a generation that is missing after the timeout is a warning. The first fix showed no reason for it; the table now has the column `gen`, and the totals name the current generation.
- **Cost:** About 6 bytes in a report. A relay of 0.3.0 is not checked.
- **Test:** `RelayHealthTest.missingKeyGenerationIsAWarningOnlyAfterTheDeadline`, `OperatorCommandsTest.healthShowsTheKeyGenerationColumnAndTheCurrentGeneration`
