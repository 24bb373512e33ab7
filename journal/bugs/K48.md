# K48: a relay streams an upload back, and reads it over a worker link

The cause and the fix are those of [K47](K47.md). The test is `DisclosureTest.ownEnvelopeThatARelayStreamsBackStaysHiddenFromAWorkerLink`.
