# LD1: withdrawn, expired or lost envelopes hide the rest of the day

**Found by.** an independent test of the core under load, by a model.

**Symptom.** After 300 deleted messages, or 10 messages and 4 borders with private travel, the recipient carried the later envelopes and showed none.

**Cause.** Each seal takes the next index, and a recipient tested only a few beyond the last that it had seen. It also gave up every gap more than 2,000 below its highest index.

**Fix.** A sender states its count in a marker, which has one of 16 addresses of its own. Markers are sealed when a round starts, so any number of withdrawals between two encounters costs one. The recipient tests markers, a lookahead and all gaps against every envelope that it is given, outside the test budget, and it keeps distant gaps.

Reusing unsent indexes was rejected: it does nothing for lost envelopes, the flag that a copy has left can lag on disk, and an address that was offered on both sides of a border links a private traveller. Skipping to sparse indexes would have broken recipients of 0.3.0. A list shares its indexes between zones, so its first envelope to a zone also makes a marker due. A first ranking gave markers too much of the budget, and displaced the addresses of resets and pair handshakes; deep indexes now yield to them instead.

A limit remains: a fixed number of tests cannot cover every envelope that may be the only survivor. If a marker is lost, or eight were needed in quick succession, the next comes within 3 h.

**Cost.** A channel with over 8 envelopes a day sends up to 16 more of 45 bytes (108 for each zone of a list). Each ranking computes and keeps about 120 more addresses for each channel, 2 kB. The first fifth of a small `valleys` replay took 197 s instead of 188 s, in one run on a loaded machine. Both ends need 0.4.0, except that a member now tests 128 indexes of each list day.

**Test.** `AddressWindowTest`, `OwnEnvelopeTest`, the conformance client; `private_travel_blocks_channel.py`, `withdrawn_envelopes_block_channel.py`.
