# ST49: of two equal texts that 0.1.0 wrote in one second, the second is never shown

**Found by.** An independent test of upgrades, by a model.

**Symptom.** Both were pending at the upgrade, and both became `delivered`. Release 0.3.0 did the same.

**Cause.** A message without a sequence number has its time as its position, and an equal position and text counted as another send.

**Fix.** That comparison needs a sequence number. The ID still identifies such a message.

**Cost.** None.

**Test.** ResendMigrationTest.equalTextsOfOneSecondWithoutSequenceNumbersAreBothShown (deleted in 3169c042); `equal_pending_texts_of_0_1_0.py`.
