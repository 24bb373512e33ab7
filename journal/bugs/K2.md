# K2: repeated restores stall a channel

**Found by.** the fault simulator.

**Symptom.** After about ten restores of two contacts in a day, neither end finished its recovery.

**Cause.** Resets have no vaccine, carriers keep one envelope for each address, and all resets of a day shared 16 addresses.

**Fix.** A repeated reset also takes one of 256 further addresses, which a node tests once it has seen three of the first in use. Whichever carrier blocks a reset also brings that evidence. The simulator's `restores` runs judged the variants:

| Variant | Failed runs |
|---|---|
| Unchanged | 32 of 400 |
| Reply addresses for each reset ID, and notices only there | 8 of 400 |
| Further addresses for each answer and repeat | 0 of 1,200 |
| Only for repeats | 0 of 800, with 4% more round trips |
| For repeats, and for all resets once the contact's addresses are crowded (chosen) | 0 of 600 |

Reply addresses fail because a restored node first answers a lost disk's reset, which carriers still hold. Its announcement then goes to that dead ID and to the full shared addresses, while the contact has no reset of its own to send.

**Cost.** One more envelope for each repeat, and 268 tests of arriving envelopes for each crowded day of a channel. Release 0.3.0 ignores the further addresses.

**Test.** `RecoveryTest`, `SimulatorTest`.
