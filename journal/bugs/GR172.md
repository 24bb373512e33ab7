# GR172: contacts could outgrow the heap before they filled the store

- **Found by:** an independent test on daemons, by a model. With `-Xmx100m` and its default capacity, a node with 20,000 invitations exited at its first encounter.
- **Cause:** The default capacity is a third of the heap. A contact takes about 400 bytes of the store, and took 3 to 6 kB of heap, mostly for its addresses. Nothing limited their number.
- **Fix:** The host states its heap in `Platform`, and a command that adds a contact or a group beyond one for each 10 kB is refused with the size to set. [Addresses](../office-cost.md) also take less.
  A limit from the store's capacity would have stopped upgraded offices that have a small store and a large heap.
- **What remains:** A node that is started with a smaller heap than it had keeps its contacts, and can still exit. Teams and introductions add contacts beyond the limit, within their own limits.
- **Test:** `ContactCapacityTest`.
- **0.6.0:** Still open. [An office](../office-heap.md) takes half the heap, but every contact stays in memory.
