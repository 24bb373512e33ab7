# PL4: a recreated activity leaves an empty backup

**Found by.** an independent review of the platform code, by a model

**Symptom.** After a change of dark mode during the file picker, an empty `driftpost.backup` remained, with no error.

**Cause.** The pending request lived in the activity instance, and a result without one was ignored.

**Fix.** The request code is fixed. A result without a request deletes the empty document, and says that nothing was saved. The passphrase is not kept across instances.

**Cost.** None.

**Test.** `BackupDocumentTest.recreationDuringPickerLeavesNoEmptyFile`
