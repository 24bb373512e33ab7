# OP36: any update hides the warning of a relay that lacks its network file

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** A relay that had lacked a needed file for 6 days became `ok` when a courier was enrolled.

**Cause.** The 4 days were counted from the signing of the latest file.

**Fix.** The snapshot records the time from which relays need each edition, and the timeout starts at the first edition that the relay lacks. Counting from the needed edition alone would let
each change of a setting restart it. For a file without a snapshot, the modification time of network.dpn stands for its signing.

**Cost.** About 8 bytes in the network file for each edition. In a directory of 0.3.0, a copy that resets modification times restarts the 4 days once.

**Test.** `EditionTimeTest`, `RelayHealthTest.laterEditionDoesNotRestartTheTimeout`
