# Which addresses to test

## Problem

A phone must guess the one-time addresses of envelopes that it has not seen. With 400 channels and four live
epochs, 64 tests a channel are 25,600 per announcement. The budget is 2,500, or 1.5 per channel and epoch.

## Design

Each (chain, epoch, zone) window yields two sequences of falling value: known gaps, and the indexes after the
highest known one. The value is the probability that the window has traffic (from the channel's rate), times the
share of its envelopes that arrive about now (from the channel's delay), times a power law in the depth. Each
packet states the previous epoch's count, which closes that window. The ranking is cached for 6 h.

## Steps

`LookupBenchmark`, 400 channels, holding probability 0.08. Points lost in 72 h at 10% and 30% loss:

| Version | Tests | Points lost |
|---|---|---|
| 7/8 of 2,000 tests fixed, 5,000 ranks, 12 neighbours per match outside the budget | 2,555 | 0.53, 0.56 |
| Half fixed, two rotating tiers, 4,500 ranks, a sharper arrival weight | 2,384 | 0.83, 1.43 |
| The same with 8,800 ranks and retuned weights | 2,398 | 0.27, 0.45 |
| 4/5 of 1,950 fixed, and 9,600 tests against a box (chosen) | 2,407 | 0.11, 0.05 |

- The second row was a wrong guess: depth matters more than precise weights, because only a deep index finds
  what a lost burst hides.
- The third row looked finished, but in replay (`valleys`, scale 0.2, seed 1) phones with 400 channels got
  90.7% against 92.8% with 86,000 tests. The benchmark was too kind: in a town, an envelope appears in few of
  the announcements that a phone sees, so a test made every fourth time mostly misses. With a holding
  probability of 0.02 and longer delays, the benchmark lost 3.3 points. From there, testing the whole ranking
  against a box gave 1.3; on top of that a larger fixed share gave 0.8 by itself, and so did assuming a 16 h
  wait in the zone instead of 4 h. Other weights moved the result by less than the noise of about 0.2.
- With the chosen version, replay (`valleys`, scale 0.1, seed 1) gives those phones 98.5% with 2,198 tests, and 98.0%
  with 27,500. That scenario is smaller and easier than the one that showed the loss, which was not run again.
- More tests are not free: 7,200 instead of 600 per announcement for all phones lowered overall delivery from 96.7% to
  96.5%, probably because false matches take request slots.
- A hard cap collapsed at 4,000 channels (35% against 88%). A floor of 4 tests a channel loses 0.2-0.5 points
  there, for about 20,000 tests.
- Ranking with a binary heap every 3 h took 4.6% of a replay's CPU. It now uses a bucket queue on the float's
  exponent, every 6 h.

## Indexes per zone

With one index sequence per epoch, the envelopes sent to a zone that the recipient had left hid the re-sends
behind them. Making the zone part of the address raised delivery from a resident to a mover from 76.8% to
79.7% (`relocation`, scale 0.05, seed 1), and it lets a contact search use index 0 in every zone.

## Speed of release 0.2.0

Median thread CPU time on a shared AMD EPYC, with 25 messages for each contact:

| Contacts | Rejecting an envelope | Listing all conversations | A conversation's page |
|---|---|---|---|
| 30 | 48 ns | 0.9 ms | 0.2 ms |
| 4,000 | 37 ns | 16 ms | 1.2 ms |

```
mvn -q -Dquick -pl core test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "core/target/classes:core/target/test-classes:$(cat core/target/classpath)" \
    org.driftpost.core.channel.MessengerBenchmark
```
