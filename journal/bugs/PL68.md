# Good fixes from gpsd were ignored

- **Found by:** the tester of the platforms
- **Symptom:** A fix with `eph` 34 m and `epx` 287 m was ignored, as are all 248 of one of gpsd's recordings.
- **Cause:** Any one estimate above 200 m rejected a fix, but `eph` and the pair `epx`, `epy` are separate estimates.
- **Fix:** The lower of the two decides.
- **Cost:** A bad fix passes if one estimate is too optimistic.
- **Test:** `GpsdSourceTest`
