# PL5: a controller with legacy advertising linked all of a phone's tokens

- **Found by:** a review of the platform code against Android's sources, by a model.
- **Symptom:** By reading; nothing ran on a radio. From Android 13, such a controller advertises from the dialing address, which changes on its own timer, so a scanner could chain tokens and addresses.
- **Cause:** The app assumed a new address for each advertising set.
- **Fix:** Without multiple or extended advertising, the app does not advertise on those versions. `DialPolicy` lets such a phone dial anyone. An app can neither change that address nor learn when it changes.
- **Cost:** Two such phones exchange messages only through a third device, and cannot enroll each other. A relay cannot dial them.
- **Test:** `AndroidBleRadioTest.controllerWithASingleAdvertisementOnlyScansAndDials`
