# CN15: a refused long text was sent in part

**Found by.** The tester of the connectors.

**Symptom.** With a nearly full outbox, the worker got four of six parts three times each.

**Cause.** Each part had its own request to the node.

**Fix.** `POST /v1/messages` takes `texts`, and undoes them at a refusal, as for a split list.

**Cost.** None.

**Test.** `HttpApiTest.textsAreStoredTogetherOrNotAtAll`.
