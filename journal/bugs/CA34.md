# CA34: a phone that stays connected to a relay never repeats a rejected signature

**Found by:** an independent test of variants of earlier bugs, by a model, by reading.

**Symptom:** A phone whose date was before a key switch connected to a relay that no longer accepted the old key. After the date was corrected, the link still carried no block.

**Cause:** `PhoneEnd` signed once on a link, although the relay verifies one signature in each round until one is valid.

**Fix:** The phone signs in each round until the relay's first page arrives. This also covers a relay whose own date is corrected.

**Cost:** 65 bytes and a signature in each round of a link that the relay has not accepted. A relay that withholds its pages sees in which round the phone's key changes, as it would on a new link.

**Test:** `KeyRotationTest.phoneWhoseDateIsCorrectedSignsAgainOnTheSameRelayLink`.
