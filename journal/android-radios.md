# The app's radios

**Problem.** Phones must meet with the screen off, in 10-60 s, without an identifier that a relay can follow. No phone was available, so every figure here comes from
the simulated radio (`BleMeasurement`) or from virtual controllers.

The dial budget, the advertisement's duration and discovery have changed since: see [ble-dialing.md](ble-dialing.md).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | BLE with L2CAP | Wi-Fi Direct and classic Bluetooth show stable addresses. Many phones lack Wi-Fi Aware. GATT would add Android 8 and 9, but is a second stack that no test here can run. |
| Who dials | One side, by the two advertised tokens | "Whoever hears first" finds a phone sooner (calculated: a mean scan wait of 3.4 s against 5.1 s), but the dialer must then name its token to resolve duplicates. That links its connecting and advertising addresses, which rotate at different times. |
| Tie rule | Order of the tokens, flipped by their lowest bits | By order alone, the lowest token in a crowd pays for all of its dials. |
| Token lifetime | 3-6 minutes, enforced by the advertisement's duration | A timer in the app stops while the CPU sleeps. Android then changes the address under the same token. |
| PSM | Reopen the listener until it is `0x85` | The PSM that Android assigns is a counter, and so 7 stable bits. That it cycles is general knowledge; the checklist tests it. |
| Reconnecting after a send | No: a fixed schedule | It would tell a relay when the owner writes. The price is up to a minute between two phones on one table. |
| Battery in a crowd | A token bucket of dials | Each rotation makes 49 neighbours look new. With the bucket, a phone is awake for 15%, 12% and 12% of the time among 2, 10 and 50. |
| Relays' Wi-Fi | Off by default | The MAC address is stable for each SSID. One SSID for each relay does not help, since a relay can broadcast any name. |
| Recognizing a relay's Wi-Fi | Its DHCP domain | Reading the SSID needs the location permission in the background. |
| A scan filter that the firmware mismatches | An active phone passes 256 copies of its filter, which exceeds any chip's slots, so Android matches in software (`ScanManager.shouldUseAllPassFilter`). It uses the chip's filter when it rests, and for 10 tokens after that has found a peer | No filter: the scan stops with the screen. A second filter on the scan response: BlueZ 5.66 cannot send one, and it is firmware again. Software only after a token without results: a new phone is deaf for its enrollment. Trust for good: another app's scan lets results pass a faulty filter. Whether any chip has this fault is unknown; the battery cost, a wake-up for each foreign advertisement, is unmeasured. |

A relay scans continuously, so it dials: the median to an encounter is 2.0 s, against 6.6 s between phones.

## What failed

The first BlueZ link delivered, but BlueZ kept each LE connection open after our channel had closed. On a relay, each neighbour would have held one of the controller's few
connections. The link now asks BlueZ to disconnect, and the test waits for that and for a second encounter.

The test then still hung in about one run in three, always after BlueZ had restarted, which was a false lead. The HCI trace showed a connect that met the millisecond in which
the peer pauses its advertisement. The virtual controller failed it with a zero address, and Linux 6.1 made no further attempt. A real controller can get stuck too, and nobody
is there to restart a relay, so 4 failed connects in a row now power-cycle the adapter.

## Faster links

In the model, links of 60 kB/s gain 2.9 points within 72 h ([value-function.md](value-function.md)). That is an assumption: no phone was measured, and the replay stays at 22,000 bytes/s.

- **The 2M PHY and a high priority** can only be requested through a GATT client, as long packets are. So they are requested on Android 10 and 11, and not where the GATT cache could mark the phone.
- **The rate is measured for each link,** because a remembered one could be set by a relay and read elsewhere. The slots of direct delivery and a relay's allowance stay nominal: both ends must agree on the first, and the second must not depend on the phone.
- **Only whole multiples count.** The gain is mostly that a fast phone is no longer throttled after a fraction of its daily hour. A link at the nominal rate, and so every replay, is unchanged.
- **Slower links are not detected,** since the meter cannot tell them from idle ones. A link with 27-byte packets is therefore charged too little airtime.
