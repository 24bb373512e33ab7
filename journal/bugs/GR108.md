# GR108: an absent list member left the others a false gap

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** After 150 cancellations whose notices had expired, a member showed dozens of them as missing for good.
- **Cause:** The fix of [GR101](GR101.md) renewed only the oldest notices of a conversation's share, and a list's notice ends only when every member has answered. The shares also applied while all notices fitted.
- **Fix:** The shares apply only if the notices exceed their eighth of the outbox, and the renewed ones then rotate with each lifetime of a notice.
- **Cost:** Beyond that eighth, a list's false gap lasts 3 days for each share of notices.
- **Test:** `CancellationQuotaTest.absentListMemberDoesNotKeepTheOthersCancellationsWaiting`
