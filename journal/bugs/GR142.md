# GR142: an entry signed after the member's own replacement connects a stolen phone

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** Only the office knew Bob's second, stolen phone. Carol ran `contact replace bob`, and the office then created a team. Carol's node connected that phone as `bob-2`, and it got her team message.
- **Cause:** The fix of [GR139](GR139.md) used the entry's version as the time of the creator's replacement. It is the time of signing.
- **Fix:** The fix of [GR118](GR118.md) is undone.
- **Cost:** GR118 is open.
- **Test:** InactiveMemberDeviceTest.entrySignedAfterTheOwnersReplacementConnectsNoDevice (deleted in 10dff41d); `later_entry_connects_stolen_phone.py`.
