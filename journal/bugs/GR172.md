# GR172: contacts can outgrow the heap before they fill the store (open)

- **Found by:** an independent test on daemons, by a model. With `-Xmx100m` and its default capacity, a node with 20,000 invitations exited at its first encounter.
- **Cause:** The default capacity is a third of the heap. A contact takes about 400 bytes of the store, and 3 to 6 kB of heap, mostly for its addresses.
- **Fix:** In part: [the ranking](../office-cost.md) now takes 19 MB for those invitations, and that node passes the encounter with 67 MB. No limit refuses further contacts. One that follows from the capacity would stop upgraded offices that have a small store and a large heap.
- **Cost:** The node exits with `OutOfMemoryError`, loses nothing, and opens with a larger heap.
- **Test:** `ContactCapacityTest`, expected to fail.
