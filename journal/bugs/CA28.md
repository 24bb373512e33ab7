# CA28: an envelope is never uploaded to a relay that lists its address prefix

- **Found by:** an independent test of long use, by a model.
- **Symptom:** 8 of 16,000 messages stayed `queued` through 12 visits of a relay, although the uploads were padding.
- **Cause:** An index has 3 bytes of each address, and a false match repeats at each visit.
- **Fix:** An own envelope that has never left cannot be at the relay, so it counts as not listed. Salting the index would not be readable by 0.3.0.
  A listed copy also replaces padding ([CA29](CA29.md)), and an entry of the same upload excludes only its own address.
  From 0.5.0, an index of up to 17 envelopes has 4 bytes of each address, in the same 72 bytes. A block holds about 13 envelopes of 150 bytes.
- **Cost:** None. **Still open:** a carried copy with a false match waits if other copies fill the upload, and a slow link cannot request it, until the other block leaves the stream.
  At a full relay that is 0.0014% of the copies if all indexes are wide, and 0.36% if none is (computed). Only the stream could show the phone that a match is false, and it follows the upload.
- **Rejected:** a salt, and 4 bytes for all 24 entries. A stored index never changes, so under any salt a false match lasts as long as its block, and a salt for each block
  makes a phone hash its store once for each. A longer index would put a fifth fewer on each page, which on a slow link hides far more than 0.36% of the blocks.
- **Test:** `LongRelayLinkTest.unsentEnvelopeIsUploadedAlthoughTheRelayListsItsAddressPrefix` and `carriedEnvelopeReachesItsRecipientDespiteAPrefixCollision`, `addressesThatShareThreeBytesDoNotCollide`;
  `heaviestCopyOfAFullUploadIsUploadedDespiteAPrefixCollision` is expected to fail.
