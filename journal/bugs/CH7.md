# CH7: a message from a clock that is a day ahead waits

**Found by.** the tester of the end-to-end layer, a model

**Symptom.** An alarm was shown after 15 h, although its author met the recipient every 3 h.

**Cause.** A recipient knew the addresses of epochs only up to 3 h ahead, although it accepts a message from up to 2 days ahead.

**Fix.** On a final chain, the direct addresses reach 2 days ahead. The first four envelope addresses of those epochs are indexed, and take none of the test budget.

**Cost.** Two more direct addresses, and eight indexed ones, for each contact.

**Test.** `WithdrawnDateTest.messageFromAClockThatStaysAheadIsShownAtOnce`

**What remains.** The recipient does not request such an envelope, and finds it only when a peer hands it over. Carriers decline one that expires over 100 h from their time.
