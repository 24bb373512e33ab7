# A repeated `network create` ignored its passphrase

- **Found by:** the tester of the operator's tools
- **Symptom:** After an interrupted run without encryption, a repeat with a passphrase left the signing key in plain text, without a warning.
- **Cause:** The repeat compared only the plan.
- **Fix:** It refuses if the encryption differs.
- **Cost:** None.
- **Test:** `InterruptedCommandTest.repeatedCreationWithAPassphrase…`
