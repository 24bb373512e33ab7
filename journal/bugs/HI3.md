# HI3, RO3, FD119: a worker's identity depended on the spelling of the ID

**Found by.** The testers of the record, of the roll-out and of the field cases.

**Symptom.** A worker hired as `017` who returned as `17` was told to wipe the phone. A restored office retired that worker's phone. `to=17` did not reach `17.0`.

**Cause.** Only the command compared IDs by a key, and only with the present rows. The core derived the subject from the ID as typed.

**Fix.** `StaffKeys.getIdKey` is the one key. `ContactStore` indexes departed rows too, a known row keeps its subject, and only a new one derives from the key.

- The key is in upper case, so that `17` and `CHW-18` derive what they did in 0.5.0. A first draft kept the command's lower case, which would have broken the restore of a backup from before any such hire.
- For other spellings a restored office gives a new row both subjects, and prefers the one that its lost disk's facts have.
- Of two rows that 0.5.0 stored under one key, the exact spelling wins. If one has departed and the other has never had a phone, `ContactBinder.mergeDepartedRow` joins them when the daemon starts, and the next sync prints a card that the phone accepts.

**What remains.** A worker whom 0.5.0 hired as `017` after the restored backup, and who has no colleague, must still wipe the phone: no fact names the subject.

**Cost.** One index entry for each departed worker. `PUT /v1/staff` no longer takes `a17` and `A17` for two new workers.

**Tests.** `StaffIdTest`, `StaffCommandsTest.keyboardVariantsAndFractionsChangeNothing`.
