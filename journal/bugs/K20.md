# K20: rosters differ after all faults have stopped

**Found by.** the fault simulator, and a diagnosis of its seeds by a model.

**Symptom.** A member whose entry was lost on every disk showed an active team for ever, and another member listed it (seeds 2004028, 2076976). A list's owner kept a dead contact in place of a member (7309685).

**Cause.** The creator dropped a member without an entry, and did not tell it. Other members kept it if an inventory, and not an entry, completed their roster. A list's owner knew a member only by its contact, which a restore had turned back into an invitation. In seeds 2018195, 2048376 and 2063228 the check was wrong: it took a roster that merely agreed with a lost change for a witness of it.

**Fix.** A dropped member gets a signed removal, and each scan deactivates the unsigned members of a complete roster. A list's owner binds such a member to the contact that reports its term. The check regains witnesses only from a signed entry of a creator that has caught up.

**Cost.** None.

**Test.** `ExclusionTest` for the product, and `RosterWitnessTest` for the check.
