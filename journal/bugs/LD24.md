# LD24: a restore reports the messages to the previous phone as lost

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** After Bob's second phone restored a complete backup, the messages that his first phone had read counted as refused, and were resent.

**Cause.** `LossCheck` asked about all that the contact had acknowledged, with any device.

**Fix.** The channel stores when its device was replaced, and the query omits what was sent before.

**Cost.** A message that was pending at the replacement, reached the new phone and was then lost in a restore is not offered again. Release 0.3.0 did not store that time, so its replacements are not covered for their first 30 days.

**Test.** `ReconnectionTest.restoreReportsNoMessageToThePreviousPhoneAsLost`, `restore_reports_previous_phone_messages_lost.py`.
