# CA39: one Wi-Fi visitor's padding delays a radio recipient by hours (partly fixed)

**Found by:** an independent test of the earlier fixes, by a model.

**Symptom:** 42 messages are at a relay. On a radio link of 683 bytes/s and 10% that stays up, they arrive in 2 minutes. After one empty phone's
Wi-Fi visit they arrive in minutes 581 to 611, and after three visits not within 24 h (virtual time, one seed).

**Cause:** Each visit puts 120 blocks of padding before them, which the relay cannot recognize. After a link's first allowance, the
[backlog](CA8.md) earns about one block every 5 minutes. `RelayEnd.pollStreamedEntry` spends it on the next block in order, so no further page is sent.

**Fix:** A half hour now streams [by tier](../relay-crowd.md), so a visitor's padding puts at most 8 blocks before another upload's first 8. Later blocks can still wait for hours.
Two earlier attempts were undone. With only pages on a slow link, the first page takes each allowance: minutes 711 to 746. With the two kinds
of page also alternating across rounds, the first 14 messages came in minute 116, and at 2,700 bytes/s all came in 3 minutes instead of 131. But at
683 bytes/s the last came in minute 676, and the link exceeded a fifth of its duty cycle by 1%. A page costs three blocks with its two requests, and
a request that depends on the phone's need would show who has mail.

**Cost:** None.

**Test:** `LongRelayLinkTest.radioLinkFetchesBlocksBehindAVisitorsPaddingWithinAnHour`.
