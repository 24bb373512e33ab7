# OP73: the packaged launcher gives a worker too little heap

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** `worker` had 40% of the RAM, not the documented 60%, and neither it nor the forecast exited on an exhausted heap.

**Cause.** The package's launcher had not followed the checkout's.

**Fix.** It has the same heap limits and exit options.

**Cost.** None.

**Test.** `PackagedLauncherTest`
