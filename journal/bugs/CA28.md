# CA28: an envelope is never uploaded to a relay that lists its address prefix

- **Found by:** an independent test of long use, by a model.
- **Symptom:** 8 of 16,000 messages stayed `queued` through 12 visits of a relay, although the uploads were padding.
- **Cause:** An index has 3 bytes of each address, and a false match repeats at each visit.
- **Fix:** An own envelope that has never left cannot be at the relay, so it counts as not listed. Salting the index would not be readable by 0.3.0.
  A listed copy also replaces padding ([CA29](CA29.md)), and an entry of the same upload excludes only its own address.
- **Cost:** None. A carried copy with a false match, 0.36% at a full relay, still waits if other copies fill the upload, and a slow link cannot request it. That lasts until the other block leaves the stream.
  Only the stream could show the phone that a match is false, and it follows the upload.
- **Rejected for 0.5.0,** whose new wire format would allow both: a salt, and 4-byte entries. A stored index never changes, so under any salt a false match lasts as long as its block, and a salt for each block
  makes a phone hash its store once for each. Wider entries would make such matches 256 times rarer, and put a fifth fewer indexes on each page; that was not measured.
- **Test:** `LongRelayLinkTest.unsentEnvelopeIsUploadedAlthoughTheRelayListsItsAddressPrefix` and `carriedEnvelopeReachesItsRecipientDespiteAPrefixCollision`;
  `heaviestCopyOfAFullUploadIsUploadedDespiteAPrefixCollision` is expected to fail.
