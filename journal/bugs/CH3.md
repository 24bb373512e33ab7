# CH3: a team alarm's acknowledgment did not reach a replacement phone (fixed)

- **Found by:** The tester of the end-to-end layer.
- **Symptom:** A teammate that had not answered `replacement_offered` acknowledged the alarm, and its author never learned that.
- **Cause:** The notice needed a usable private contact, although the team may write to that phone.
- **Fix:** It is also due to a reachable member of the alarm's team.
- **Cost:** None.
- **Test:** `AlarmTest.teamAlarmOfAnOfferedPhoneIsAcknowledgedBeforeTheDecision`.
