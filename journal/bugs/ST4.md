# ST4: a team message of 0.2.0 is shown twice after the upgrade

**Found by.** An independent test of the store, by a model.

**Symptom.** A resend, or a restore of the earlier backup, showed the message again.

**Cause.** 0.2.0 gave each member's copy its own ID, and ordered by a Lamport clock, so neither ID nor position matched.

**Fix.** An entry with a Lamport key matches by author, time of writing and text. The sender gives such a message the position of its time of writing.

**Cost.** Of two equal texts that one author wrote in one second on 0.2.0, a resend of the missing one is not shown.

**Test.** `ContactMigrationTest.resendOfATeamMessageOfRelease020IsShownOnce`; `resend_after_upgrade_repeats_team_message.py`, `restore_of_old_backup_repeats_team_message.py`.
