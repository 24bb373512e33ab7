# A key grant that overtook an update left the phone without a zone's key

- **Found by:** the tester of the carrying layer
- **Symptom:** A granted phone with the latest file had `zone_key_missing` in its own village until the switch.
- **Cause:** Generation 0 had records only for changed holders, since every code contains it. A granted holder has no code.
- **Fix:** Once the file has both a change of zones and a rotation, generation 0 has a record for every holder, like any other generation. The next update repairs affected phones of any release.
- **Cost:** After a change of zones, the file of the first overlap is as large as that of later ones, about twice its former size.
- **Test:** `KeyGrantTest.grantThatOvertakesANewZoneStillGivesItsKey`
- **Rejected:** Keeping the old holder key on the phone: it needs a stored field, and a one-time code would not pass it on. Records for all from any first rotation: `OperatorCommandsTest` showed the file growing by 90 bytes with each revocation of that overlap.
