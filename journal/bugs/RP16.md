# RP16: times 0, 1, 2, 3 pass for row numbers

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** A trace without a header and with an extra column lost its time column.

**Cause.** Consecutive integers in the first column sufficed.

**Fix.** Without a header, the second column must hold times. Small integers count as SocioPatterns times only if they differ by steps of 20 s; otherwise the file is refused as ambiguous.

**Cost.** Such a file needs a header.

**Test.** `TraceImporterTest`
