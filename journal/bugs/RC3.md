# RC3: a simulated team message stayed queued for one member (open)

**Found by.** The tester of the record, with `simulate --seeds 8529247` on 0.5.0. It was the only violation in 20,000 default seeds.

**Symptom.** A team message stayed `QUEUED` for one member, in a run with a restore, a replaced phone and a block.

**Cause.** Not diagnosed.

**Open.** The seed passes with 0.6.0, but the [second parity](../log-parity.md) has changed every seed's history, so that shows no fix. It was never seen on real nodes.
