# K46: a device that the creator has excluded stays in the roster

**Found by.** the fault simulator, and a diagnosis of its seeds by a model.

**Symptom.** Members wrote to a phone that the creator knew to be replaced (seed 2061977), and showed a message of one that the restored creator had blocked (2007087).

**Cause.** The creator signed only a confirmed replacement, and a block only for the members that it listed.

**Fix.** It signs a revocation while a replacement is reported or offered, and admits the device again when it declines. A contact that it blocks after a restore gets a removal in each older team, listed or not. That includes one that the backup lists as removed, which the first version missed (seed 95206). A restored creator that gets its own revocation back stores a report, so its private messages wait too. Seed 2018195 was an error of the check ([K20](K20.md)).

**Cost.** Any contact of the creator can suspend a member until the creator declines. A removal of an unlisted contact shows members its key, and takes one of the first 128 indexes.

**Test.** `ExclusionTest`; the seeds.
