# GR15: an unblock connects to a device that a third contact named

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** An introduction that arrived during a block replaced the contact's key, and the unblock connected to that device without asking.

**Cause.** The block had one key, for two jobs: the device to keep out, and the device to return to. Blocking a contact whose new device a team had named confirmed that device in the same way.

**Fix.** The block keeps the device that the owner had confirmed. A later one is stored as an offer, which the block also covers, and which is `replacement_offered` after the unblock. An offer reports the keys that it replaces, so an older offer that arrives late cannot displace it. A team connects only the key in its roster, and not that of a later offer.

**Cost.** A block that 0.3.0 has already changed cannot be told from another one: compare safety numbers after an unblock.

**Test.** `ReplacementReportTest`; `unblock_connects_to_unconfirmed_device.py`.
