# ST46: a second resend is shown again if the outbox has lost an earlier release's first send

**Found by.** An independent test of upgrades, by a model.

**Symptom.** Release 0.3.0 had resent a message, and the retention or its owner had removed the first send. After the upgrade, `receive` returned the next resend.

**Cause.** Only that record links such a resend to its first ID. The next resend named the previous one as the first send, so its recipient no longer trusted the position.

**Fix.** A resend states no time of its first send if the earliest known send is itself marked as a repeat, so the position also decides, as for a sender of 0.3.0. Omitting the ID too caused [ST54](ST54.md).
Release 0.2.0 has no such mark, so a recipient also matches a repeat to an earlier release's record with the same position and text.

**Cost.** One bit of the outbox record. The recipient dates such a message by its resend. As on 0.3.0, it still repeats if both sides deleted its first send on 0.2.0: neither keeps a record of it.

**Test.** ResendMigrationTest.furtherResendsWithoutARecordOfTheFirstSendAreNotShown (deleted in 3169c042) and resendThatNamesALaterSendAsItsFirstIsNotShown (deleted in 3169c042); `second_resend_is_shown_twice.py`, `run_resend_matrix.py`.
resendThatNamesALaterSendAsItsFirstIsNotShownAfterADeletion (deleted in 3169c042) is expected to fail.

**Outcome.** Fixed by [the upgrade](../upgrade.md): such a resend is a possible duplicate. Test: `ResendMigrationTest.resendThatBobMayKnowUnderAnotherIdIsOnlyAPossibleDuplicate`.
