# GR132: a team offers Dave's phone as Bob's new one

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** Dave once had Bob's first phone. A team with Dave held the working contact `bob`, and after `contact accept` Dave got Bob's messages.
- **Cause:** A member ID is the hash of the first phone, and the offer of [GR117](GR117.md) relied on it alone.
- **Fix:** The offer also requires `isSamePerson`, as every other offer does.
- **Cost:** GR117 is open again for a contact whose name differs from the team's.
- **Test:** `CompetingDeviceTest.deviceOfTheFirstDevicesNextHolderIsNotOffered`, `team_offers_daves_phone_as_bobs.py`.
