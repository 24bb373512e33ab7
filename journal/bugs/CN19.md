# CN19: `charset` corrupted a JSON text

**Found by.** The tester of the connectors.

**Symptom.** `café` with `ISO-8859-1` arrived as `cafÃ©`.

**Cause.** The parsed string was encoded as UTF-8, and decoded with `charset`.

**Fix.** `charset` applies only to a query or a form.

**Cost.** None.

**Test.** `test_charset_does_not_apply_to_json` in `tools/bridge-test`.
