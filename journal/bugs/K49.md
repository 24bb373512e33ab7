# K49: relays with no code measure a tunnelled link's volume (open)

**Found by:** the replay's `active_tracking` attack with `--adversary-keys relay`.

**Symptom:** Tracking exceeded its control by 0.051 and 0.062 in release 0.3.0, against a limit of 0.05.

**Cause:** A relay forwards a visitor's frames to another phone of the zone. Both are residents, and a newcomer lacks much more than others, so more bytes flow.

**Fix:** None was built. Byte totals suffice ([the ablations](../privacy-attacks.md)), so padding frames cannot help. Padding each link to a newcomer's volume would take a whole round's payload
budget in every encounter. Limiting each link to a neighbor's volume would stop travellers from unloading. A proof of the site does not help either, since both phones can be at the same relay.
The excess was not measured again: it is smaller than the interval of a short run.

**Cost:** None.

**Test:** `OpenLeakTest.bytesOfATunnelledLinkHideANewcomer`, which is expected to fail.
