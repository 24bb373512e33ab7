# PG40: a double tap wiped the node or cancelled a message

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** The second tap of a double tap (150 ms) landed on the button of the dialog that the first had opened. A double tap on a conversation could likewise decline it.
- **Cause:** A new control took taps at once.
- **Fix:** Every dialog, and the buttons of a conversation's notice, ignore taps for 500 ms after they appear, by the event's own timestamp. So does a menu whose items have moved, and the app's wipe screen.
  Ignoring every second tap near the first was rejected: it also breaks two quick taps on Back.
- **Cost:** A deliberate tap in that half second must be repeated.
- **Test:** `DoubleTapTest`, `SettingsTest.wipeDestroysKeysBeforeAndroidClearsData`
