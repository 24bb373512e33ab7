# OP69: the forecast gives an interval of zero width

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** One run of 38 messages had "55% (55% to 55%)".

**Cause.** It took the variance of five other runs, which all delivered 100%.

**Fix.** A share's variance is at least the Agresti-Coull variance of its own message count.

**Cost.** Small forecasts have wider intervals.

**Test.** `PooledRunsTest.intervalIsAtLeastBinomialIfAllRunsAgree`
