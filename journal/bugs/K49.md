# K49: relays with no code measure a tunnelled link's volume (open)

**Found by:** the replay's `active_tracking` attack with `--adversary-keys relay`.

**Symptom:** Tracking exceeded its control by 0.051 and 0.062 in release 0.3.0, against a limit of 0.05. At 40b8e7e4 the excess is 0.037 (0.010 to 0.069), with the app's hardware.

**Cause:** A relay forwards a visitor's frames to another phone of the zone. Both are residents, and a newcomer lacks much more than others, so more bytes flow.

**Fix:** None was adopted. Byte totals suffice ([the ablations](../privacy-attacks.md)), so padding frames cannot help. A proof of the site does not help either, since both phones can be at the same relay. Two trial builds, on three days of `highlands` 0.03 with the app's hardware, one run each:

- One second of payload in a round instead of 60 s lowered delivery from 83.6% to 74.1%, and between villages from 66.3% to 47.5%. The test still failed, since links below the limit still differ.
- Padding the first round to steps of 2 s ([K58](K58.md)) passes the test, whose two links fit one step. A newcomer that needs further steps still shows.

**Cost:** None.

**Test:** `OpenLeakTest.bytesOfATunnelledLinkHideANewcomer`, which is expected to fail.
