# PL34: chips with a few advertising instances did not advertise

- **Found by:** a review of the platform code against Linux's and Android's sources, by a model. Nothing ran on a radio.
- **Symptom:** From Android 13, a chip with 1 to 4 vendor instances was treated like one whose advertisement has the dialing address ([PL5](PL5.md)).
- **Cause:** `isMultipleAdvertisementSupported` requires 5 instances.
- **Fix:** Such a phone starts two empty, unconnectable advertisements, and stops them at once. Android's legacy mode has one instance, so it refuses the second. If both start, the phone advertises from its next restart, within 10 s.
- **Cost:** Up to three probes for each start of the app. A chip with exactly one vendor instance looks like a legacy one, and still does not advertise.
- **Test:** `AndroidBleRadioTest.controllerWithTwoInstancesAdvertisesAfterItsProbe`. `controllerWithASingleAdvertisementOnlyScansAndDials` now runs on an advertiser with one instance.
