# CA28: an envelope is never uploaded to a relay that lists its address prefix

- **Found by:** an independent test of long use, by a model.
- **Symptom:** 8 of 16,000 messages stayed `queued` through 12 visits of a relay, although the uploads were padding.
- **Cause:** An index has 3 bytes of each address, and a false match repeats at each visit.
- **Fix:** An own envelope that has never left cannot be at the relay, so it counts as not listed. Salting the index would not be readable by 0.3.0.
- **Cost:** None. A carried copy with a false match, 0.36% at a full relay, is still not uploaded there. Its author's next re-send has another address.
- **Test:** `LongRelayLinkTest.unsentEnvelopeIsUploadedAlthoughTheRelayListsItsAddressPrefix`
