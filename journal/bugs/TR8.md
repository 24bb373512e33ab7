# A relay on a full disk dropped no block for an update

- **Found by:** the tester of the carrying layer
- **Symptom:** After a key switch it refused every phone until its blocks expired.
- **Cause:** Only an upload displaced blocks, and an upload needs a known key.
- **Fix:** A reservation for the node's own records drops blocks while the disk is full.
- **Cost:** Up to a quarter of the blocks for each attempt, which is repeated every 30 s while another program takes the freed space.
- **Test:** `BlockLogTest.updateOnAFullDisk…`
