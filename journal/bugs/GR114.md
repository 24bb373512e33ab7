# GR114: a phone that returns to its user is not offered

- **Found by:** an independent test of contacts and groups, by a model.
- **Symptom:** Bob went from phone A to B and back to A. After the second introduction, a contact that had accepted the first stays `replacement_reported`.
- **Cause:** An introduction of a replaced or reported phone is ignored, since that phone may be stolen.
- **Fix:** None. Offering A if the introduction names B as replaced was tried: after the acceptance, the first report of A held the contact again. Lifting that report needs to know which introduction is the later one, and a report has no time.
- **Cost:** The contact is visibly held, and no message reaches the wrong phone.
- **Test:** `OpenContactBugTest.returnedDeviceIsOffered`, which is expected to fail.

**Outcome.** Fixed by [facts](../facts.md). A later Bind names the Retire, and so ends it. Test: `OpenContactBugTest.returnedDeviceIsOffered`.
