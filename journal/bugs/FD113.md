# FD113: Kannel's `validity` was ignored

**Found by.** The tester of other products' public reports.

**Symptom.** A message with a validity of 5 minutes got a TTL of 72 h.

**Cause.** The recipe did not pass it.

**Fix.** It passes `%v`, the remaining whole minutes by Kannel's `urltrans.c`, as `validity`.

**Cost.** Under a minute counts as one minute.

**Test.** `test_validity_bounds_the_ttl` in `tools/bridge-test`.
