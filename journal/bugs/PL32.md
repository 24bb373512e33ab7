# PL32: the app never requested long packets

- **Found by:** a review of the platform code against Linux's and Android's sources, by a model. Nothing ran on a radio.
- **Symptom:** Between two chips that default to 27 bytes, the calculated ceiling is 40 kB/s instead of 101 kB/s. A relay's kernel requests 251 bytes itself.
- **Cause:** Android sets the data length only at a GATT client's MTU request.
- **Fix:** On Android 10 and 11, each channel opens a GATT client and requests an MTU. One side of a link suffices.
  **Rejected for later versions.** Opening a client starts a service discovery. With robust caching, Android stores any peer's database under its hash, bonded or not, and skips discovering a known hash (`bta_gattc_hash_write` and `bta_gattc_hash_load`).
  A relay could give a phone a unique database, and test for it elsewhere, against P6. Android's own stack has that cache from 13, and Qualcomm's has it too, from a version that was not established; so 12 is excluded. Without it, only bonded peers are cached.
- **Cost:** A service discovery in each channel. Two phones from Android 12 on still get their chips' default. The gain is unmeasured, and the replay's rate is unchanged.
- **Test:** channelRequestsLongPacketsOnlyWhereNoGattCacheCanMarkThePhone (since 5cba49f3: `AndroidBleRadioTest.channelRequestsAFastLinkOnlyWhereNoGattCacheCanMarkThePhone`)
