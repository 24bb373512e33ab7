# PL17: a delayed alarm counted rest as travel

- **Found by:** an independent test of the app, by a model, as a lead from reading.
- **Symptom:** After a short walk and an alarm that came 30 minutes late, the app forgot the chosen village.
- **Cause:** The fix of [PL11](PL11.md) counted the time between two polls by the state at its start.
- **Fix:** The time since a motion event is reported at the next event, or at the end of the movement. It is travel for at most 90 s if the armed sensor stayed silent until its deadline.
  Rejected: counting the alarm's delay as rest. The sensor is not armed then, so a journey with late alarms would never end the choice.
- **Cost:** The delay still counts as travel if the phone moves both before it and within a minute after it.
- **Test:** `PositionTrackerTest.delayedPollAtRestKeepsTheChosenVillage`, `motionAfterAnOverdueRestDeadlineKeepsTheChosenVillage`, `travelWithDelayedPollsEndsTheChosenVillage`
