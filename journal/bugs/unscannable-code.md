# The app could not scan a few QR codes

- **Found by:** an intermittent failure of `AppDeliveryTest`.
- **Symptom:** 1 of 60 one-time codes was not read at any distance.
- **Cause:** ZXing's reader of single codes picks three finder patterns, and gives up if one is really data. With random texts, that hit 0 to 0.75% by length.
- **Fix:** `QRCodeMultiReader` tries each plausible triple. It read all of 1,200 variants of that code. A first measurement with random texts of the same length showed no failure, and wrongly suggested a race.
- **Cost:** More CPU time for each frame, not measured.
- **Test:** `AppDeliveryTest.codeWhoseDataResemblesAFinderPatternIsScanned`
