# LM8: `staff` commands print a JVM warning on standard output

**Found by.** the tester of real sizes, a model

**Symptom.** With up to 1.6 GB of memory, the first line of `staff key` and of `--json` was a warning about `MaxNewSize`.

**Cause.** The launchers limit the young generation to 400 MB, which exceeds such a heap. The JVM reduces it, and says so.

**Fix.** Both launchers turn that log off for `staff`.

**Cost.** None.

**Test.** `PackagedLauncherTest` checks the option.
