# ST70: two imported team messages could share an ID

- **Found by:** an upgrade of real daemons from 0.2.0.
- **Symptom:** Two authors had written to one team in the same second, with the same Lamport clock. After the upgrade both messages had one ID, and `message delete` erased both.
- **Cause:** Release 0.2.0 gave each member's copy its own ID, so the upgrade derives a common one. It hashed the team, the time and the clock, and a clock is unique only for one author.
  A message that arrived after the upgrade was listed under that ID. One that had arrived before keeps its listed ID, and had the collision only in its first ID.
- **Fix:** The hash includes the author's device ID, by which a recipient already keys its deduplication. So it recognizes every copy that it recognized before.
  The text would not serve: two authors can both write "ok", and a deleted message has none.
- **Limit:** Records of 0.2.0 and 0.3.0 name the author's contact and not its device. A member that has since replaced or erased that contact derives another first ID than the other members. It accepts no further copy from that device.
- **Test:** `ConcurrentAuthorMigrationTest`, on stores that 0.2.0 wrote and that 0.3.0 and 0.4.0 then opened. Release 0.1.0 had no teams.
