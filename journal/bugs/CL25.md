# CL25: a connected gateway passes its relay one block every 5 minutes (open)

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** 300 messages that arrived at a gateway had not reached the relay beside it after 11 minutes.

**Cause:** A link's 120 blocks are spent in its first round, and it then earns one every 5 minutes.

**Fix:** None keeps the relay link's invariant. If the number or the time of uploads follows the store, as with a request for more blocks or a
reconnection, the relay learns the gateway's traffic. If it does not, every link that stays up fills the log with padding at the higher rate: 120
blocks an hour overwrite 8 MB in a day, for one idle link.

A second attempt renewed all 120 blocks every 5 minutes. The burst then arrived and the invariant held, but one idle link added 1,440 blocks of padding in an hour, which overwrites
the log in under 3 h. That loses others' messages, so it was reverted. Letting each upload replace the link's previous one would bound the space, and was not built: 120 blocks, mostly padding,
would always lead the stream, of which a BLE visit gets 318.

**Cost:** Beyond 1,700 to 6,900 messages a day, phones must meet the gateway itself.

**Test:** `LongRelayLinkTest.burstOnAnOpenLinkReachesTheRelay`, which is expected to fail.
