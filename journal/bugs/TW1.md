# TW1, TW2, TW3: the bridge's probes reordered messages, and a repeat could duplicate a text

**Found by.** The tester of the bridge's second fixes, which caused the first two.

| ID | Symptom | Cause | State |
|---|---|---|---|
| TW1 | After 9 s of fast failures and a success that took 1.5 s, the newest message arrived second | A probe left during any slow request, also one that then succeeded | Fixed: only if the previous failure was slow too |
| TW2 | One failing message let the newest overtake those between | A search that found no later message counted as a probe, so the first real one took the newest | Fixed: only a sent probe counts |
| TW3 | A long text with U+00A0 at a cut arrives twice, if it is repeated across the upgrade | `splitAtLineBreaks` stripped blanks that 0.5.0 kept, so it missed the stored parts | Fixed: it uses that release's definition of a blank |

**Tests.** `test_slow_success_after_fast_failures_keeps_the_order` in `tools/bridge-test`. TW2 was checked only on real processes, and `TextSplitterTest.previousPartsKeepANoBreakSpaceAtACut` shows TW3.
