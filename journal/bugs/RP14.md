# RP14: the importer splits quoted names at their spaces

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** `20 "Ann Lee" "Bo Ray"` became a contact between Ann and Lee.

**Cause.** Quotes were replaced by spaces before the split. A comma inside quotes also passed for the separator.

**Fix.** A quoted text is one field, and only a separator outside quotes counts.

**Cost.** None.

**Test.** `TraceImporterTest`
