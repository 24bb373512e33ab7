# GR77: the introduction of a renamed member leaves his stolen phone in use

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The introducer had renamed Bob. Carol got a second contact, and her `bob` kept the stolen phone without a problem.

**Cause.** The first fix of [GR65](GR65.md) took a roster's name that differs from the introduced one as proof of another person. A rename signs no entry.

**Fix.** That rule is gone. A key is ignored only if the introducer marks it as another contact's.

**Cost.** An introducer on 0.3.0 marks nothing, so GR65 remains for its introductions.

**Test.** `StolenDeviceTest.introductionOfARenamedMemberHoldsItsReplacedDevice`, `renamed_subject_keeps_stolen_phone.py`.
