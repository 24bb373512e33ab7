# GW3: a network update ends a large office with OutOfMemoryError

**Found by.** The measurement of an office's longest calls.

**Symptom.** An office with 40,000 contacts has 400 MB of objects in a heap of 512 MB. A reload, which follows each network update and each storage error, ran out of memory.

**Cause.** The node loaded its contacts again while the old ones were still reachable: from the node itself, from a gateway, and from encounters that their transports had not yet dropped.

**Fix.** A reload first makes the old endpoint drop its parts, and a failed node's encounter drops its round when it closes. If the load then fails, the old node counts as failed, so the next call loads from the disk.
Dropping the references to the old node would not have been enough, since hosts hold some of them.

**Cost.** None measured. The reload is still one call, of about 4 s at that size.

**Test.** `ReloadMemoryTest`, and the network update of `scripts/run-benchmark office-load roll-out`.
