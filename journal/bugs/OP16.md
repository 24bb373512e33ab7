# OP16: Interrupted operator commands

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Ctrl-C during `relay provision --all` left bundles that could not be revoked. A killed `network create` left a directory that every command refused; a refused `network enroll --courier` had already signed; a failed `network revoke` was published later without a word; and a killed upgrade left the node without a position.

**Cause:** Files were written before their record, or checked after it, and only the serial number showed that a publication was unfinished.

**Fix:** Provisions are saved as unfinished before any bundle is written, and repeating the command writes the rest. `network create` commits operator.json first, and finishes when repeated. The code's path is checked before signing. network.dpn is written last, as the mark of a finished publication, and both the failure and its repair are printed.

**Cost:** One more write of operator.json per `relay provision`.

**Test:** `InterruptedCommandTest`, `UpgradeTest.repeatedCommandEnrollsTheOperatorsNodeAfterAFailure`.
