# CH5: a returning phone had its team messages refused (fixed)

- **Found by:** The tester of the end-to-end layer.
- **Symptom:** A replaced phone used the new invitation itself, stayed a member, and its pending message became `refused`, in 5 of 6 orders of arrival.
- **Cause:** Between the Retire and the Bind that undoes it, the route was `REFUSED`, which is permanent.
- **Fix:** While the own member awaits a device, the route is `AWAITING_FACTS`.
- **Cost:** A phone that stays replaced sees its pending team messages wait and expire, instead of being refused.
- **Test:** `TransientStateTest.messageOfAReplacedPhoneThatReturnsArrivesInAnyOrderOfTheFacts`.
