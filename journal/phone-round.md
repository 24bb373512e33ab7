# The round between two phones

## Problem

On BLE, release 0.2.0 spent 41% of its bytes on announcements and 18% on offers, and only 30% on envelopes. Most encounters repeat
one of the last hour, and each listed the same store again. A recipient could request only in a zone that its contacts already
used, so on `survey` 23 points reached a zone and were never fetched.

Figures are percent delivered in 24 h / 72 h by real nodes, one run each, on `highlands` 0.1, seed 1, cut to 5.5 days with one measured
day. Flooding gives 54.1 / 95.8. Differences under about 0.4 are noise.

## Queries in place of announcements

The recipient lists a few hundred addresses, where the holder listed up to 16,384, and can ask in any zone.

| Scenario hardware, each row adding to the one above | Delivered | Radio, minutes a day |
|---|---|---|
| c1cafcf | 43.3 / 78.4 | 15.9 |
| Sampled offers, queries on fast links, padded announcements on slow ones | 43.7 / 79.1 | 26.6 |
| Queries on slow links too | 44.5 / 80.1 | 22.0 |
| The relay's block log | 44.2 / 81.0 | 17.5 |

The design kept announcements on slow links. Once a first list must have one length, an announcement is always as long as the fullest
store's, and a query is both shorter and more useful. So slow links use queries too. A phone with private travel still reads announcements.

## Offers: sampling, not resumption

Two designs make a repeated encounter cheap.

- **Resumption:** a secret and a cursor for each recent peer. It needs tokens on air, state that a kill loses, and a log of changes. A relay
  that tunnels each visitor to one neighbour would see who has met that neighbour.
- **Sampling:** the candidates are stratified by value, age and earlier answers. Each stratum is offered in a pseudorandom order until its
  answers show that the peer lacks too little. Two phones that have just met stop after one small offer, with no state about each other.

Only sampling was built, so the two were not compared by measurement. It brought the envelopes' share of the bytes to about half, and
the sensitivity runs below show that cheaper offers would add little: a tenfold change of the assumed cost of an entry moves delivery by nothing.

Offers carry the first 4 bytes of an address, unsalted. A salt made both sides hash every candidate for each link, and hid nothing, since a
peer that answers "wanted" gets the whole envelope.

| `--hardware android`, the relay of 0.2.0, one change each | Delivered | Note |
|---|---|---|
| None | 43.4 / 84.4 | 8.5 minutes of airtime, 47% payload |
| Without priority between the two directions | 84.6 | See below |
| Entry cost 0.01; 0.1 (was 0.035) | 84.5; 84.5 | 43%; 50% payload. 0.1 was kept |
| 2 MB of vaccines, not 200 kB | 84.5 | |
| Base utility 0.3, not 0.1 | 84.8 | |
| `price_factor=0.3` | 44.2 / 85.7 | 11.7 minutes |

**Priority between directions lost.** Each side announced the value of its next wanted copy, and the poorer direction yielded the link,
so that a traveller's short encounter would go to whichever of loading and unloading mattered more. It gained nothing. Commit 96c3736 has it.
