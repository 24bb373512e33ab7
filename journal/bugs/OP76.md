# OP76: the largest networks cannot rotate their keys with an overlap

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** With 10,000 relays and long names, `network revoke` failed with only the file's size and its limit.
- **Cause:** From the second rotation, the file holds two generations of key records: 3.74 MB and the names, measured with 10,000 zones. Names of over 45 bytes on average exceed 4 MiB.
- **Fix:** Open. The refusal now names the two remedies: shorter names, or `--overlap 0s`, which saves 1.6 MB. Rejected without a trial: a higher limit, since release 0.3.0 refuses such a file and would miss the revocation;
  omitting the names, which phones need to choose a village; and omitting the current generation's records, which a phone that missed the last update needs until the switch.
- **Cost:** None. The design size of 300 relays is far below the limit.
  Renaming 10,000 villages was stopped after 200 s, because each renamed one searched all names. With a set of the names it takes 32 s.
- **Test:** fileAboveTheSizeLimitIsRefusedWithTheRemedies (since 8e0efdf2: `NetworkBuilderTest.networkWithoutSpaceForARotationIsRefusedWithTheRemedy`); rotationWithAnOverlapFitsAnyAcceptedNetwork (since 8e0efdf2: `NetworkBuilderTest.rotationWithAnOverlapFitsTheLargestAcceptedNetwork`) is expected to fail.

**Outcome in 0.5.0.** Fixed: the limit is 8 MiB, and a file may use only half of it beside its keys. The first attempt raised only the constant, and the fountain code, whose
decoding is cubic, then took 372 s for that size. In chunks of 1,024 blocks, the same test class takes 5 s (one run each, on a busy machine), for 1.4% more symbols at that size. Test: `NetworkBuilderTest.rotationWithAnOverlapFitsTheLargestAcceptedNetwork`, `FountainCodeTest`.
