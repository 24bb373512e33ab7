# OP37: the catch-up revokes a village that an old copy has added again

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** The village's phones became `revoked`, and no line named it.

**Cause.** The merge took any holder number that the later file lacked for the replacement of a revoked code, if the copy had ever rotated its keys.

**Fix.** The merge uses the recorded revocations of [OP35](OP35.md).

**Cost.** The later file's code stays valid. A phone that got the old copy's code for that village needs a new one, which the catch-up says.

**Test.** `DirectoryRestoreTest.villageThatAnOldCopyAddsAgainKeepsItsCode`
