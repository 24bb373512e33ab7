# radio-band-edge: a signal that overlaps EU868 escapes its limits

**Found by:** a lead of an independent test of the clients and connectors, by a model.

**Symptom:** At 870.05 MHz with 125 kHz of bandwidth, any duty cycle and power were accepted.

**Cause:** The test for the whole band used the center frequency alone.

**Fix:** A signal that overlaps 863-870 MHz gets the band's strictest limits.

**Cost:** None.

**Test:** `RadioSettingsTest.limitFollowsTheSubBand`.
