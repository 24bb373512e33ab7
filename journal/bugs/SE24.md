# SE24: receipts do not follow a sender whose new home was first its second zone

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** After a real move, 8 of 10 list messages that had arrived ended `unconfirmed`.

**Cause.** The fix of [SE17](SE17.md) tested only the new home. A phone announces a zone as its second one first, so the home was always covered. The unit test changed the home in one step.

**Fix.** Any zone that the known ones do not cover repeats the receipts, as it does for messages.

**Cost.** The repeat also follows each new trip zone. It travels with the reply to the zone update.

**Test.** `ReceiptTest.receiptsFollowASenderThatHasMoved`; `receipts_do_not_follow_real_move.py`.
