# ST13: a bad block that undoes a team's new member makes every encounter fail

**Found by.** an independent test of the store, by a model.

**Symptom.** After the damage, every encounter ended in an `IndexOutOfBoundsException`, and a send to the team answered 500.

**Cause.** A message names its recipients by their index in the group's record, and damage had brought back an older, shorter record.

**Fix.** At each start, an inactive member fills every index that only a message has. A bounds check alone would have given the message to the next member that is added.

**Cost.** One pass over the outbox at the start.

**Test.** `GroupDamageTest`; `bad_block_stops_all_encounters.py`.
