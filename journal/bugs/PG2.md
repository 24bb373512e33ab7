# PG2: an unknown outcome was shown as "Not sent yet"

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** After a lost response the user corrected the text, and the recipient got both wordings.
- **Cause:** The page did not tell a request that was never dispatched from one without a response.
- **Fix:** The draft remembers a dispatched send until a response settles it. Until then the page says that it may have been sent, and quotes it once the field differs. A disk failure or an internal error settles nothing.
- **Cost:** A send to a paused daemon now says "may have been sent already", and `OutageTest` expects that.
- **Test:** `DraftTest.sendWithoutResponseIsNeverCalledUnsent`
