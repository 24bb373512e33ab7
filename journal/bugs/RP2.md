# The progress of a replay ran ahead of its work

- **Found by:** the measurement of 0.5.0 at full size, whose last tenth took over twice as long as the others.
- **Cause:** the figure was the time of the latest finished encounter. Nodes that wait for no other run ahead of the rest, by up to the scheduler's window of 524,288 tasks.
- **Fix:** `ProgressMeter` gives the scenario time before which as many tasks were submitted as have now finished.
- **Limit:** tasks count alike, although an encounter costs more once the stores have filled.
- **Cost:** one sample for each simulated minute in the window.
- **Test:** `ProgressMeterTest`
