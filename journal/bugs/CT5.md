# CT5: a gateway fills up with messages that it has delivered to itself

- **Found by:** the tester of the clients, a model.
- **Symptom:** 855 of 1,200 messages reached an office with an uplink and a store of 1 MB. The rest waited for 40 minutes.
- **Cause:** While its vaccine was delayed, a delivered envelope counted as a protected arrival, and at the quota it was refused.
- **Fix:** A copy with a vaccine, delayed or not, is acknowledged whether or not it fits, and loses its protection.
- **Cost:** A visitor with the zone's key may notice the lower weight of a message for the gateway itself. The vaccine still waits for its delay.
- **Test:** `GatewayStallTest.messagesForTheExitItselfDoNotFillIt`
- **Wrong guesses:** Acceptance by the inbox is not the criterion: a group's envelope has other recipients.
