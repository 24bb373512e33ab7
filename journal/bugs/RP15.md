# RP15: four more traces are misread without an error

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** `startMs` and `first_ms` were read as seconds, `20240531080000` as Unix milliseconds, and `-2` as a device.

**Cause.** The unit needed a non-letter before it and a header with a known name; any large number was Unix time; only `-1` was refused.

**Fix.** Any word of a time column's name may end in the unit, in any header. Compact ISO times are parsed, other numbers from 10^13 are refused, and so is every negative ID.

**Cost.** Unix milliseconds of 1976 to 1977 are refused or read as compact times.

**Test.** `TraceImporterTest`
