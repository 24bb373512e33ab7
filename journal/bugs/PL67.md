# PL67: a message that RapidPro dropped counted as accepted

**Found by.** The tester of outside platforms.

**Symptom.** At a workspace's contact limit, new workers' messages were marked read and never appeared.

**Cause.** Courier's `RespondMsgs` answers `Message Accepted` also for an empty list.

**Fix.** The recipe requires `msg_uuid`, which only the entry of a stored message has.

**Cost.** An installation must change its `success_text`.

**Test.** `test_dropped_message_is_retried_without_the_state_directory` in `tools/bridge-test`.
