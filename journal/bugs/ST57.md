# ST57: a team resend that the recipient has forgotten is shown again

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Release 0.3.0 had resent a team message, and its first send was deleted. The recipient's retention or full inbox dropped the record. After the upgrade, `receive` returned the next resend.

**Cause.** Since [ST46](ST46.md) such a packet states no time of its first send, so the recipient skipped the comparison with the time up to which it may have forgotten messages.

**Fix.** The recipient compares the time in the message's team position, which a resend keeps, and refuses the resend.

**Cost.** As with a known first send, a resend that was never shown can be `refused`. A position can be ahead of its writing time after a message from a fast clock; by reading, a resend within that lead can still repeat.
A direct or list position has no time, so those still depend on the recipient's record of the positions that arrived.

**Test.** ResendMigrationTest.teamResendWithoutTheTimeOfItsFirstSendIsRefusedIfTheInboxDroppedItsRecord (deleted in 3169c042); `forgotten_team_resend_repeats.py`, also with `--full-inbox`.
