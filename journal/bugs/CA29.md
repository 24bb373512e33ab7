# CA29: padding displaces a message before its recipient's visit, in every cycle

- **Found by:** a lead of an independent test of a team of 64 through relays, by a model.
- **Symptom:** Nine pairs stayed `connecting` for 7 days. It happens at the default of 8 MB: phones that met only the relay, in a fixed order, never got some messages.
- **Cause:** 30 Wi-Fi visits overwrite the log, mostly with zeros. The phones that come soon after the author get a copy, and see it listed as held at each later visit. Those that see it dropped have no copy.
- **Fix:** Copies that are listed as held replace an upload's padding. They get no index entry, so the choice of the other copies and a slow link's requests stay as they were.
  Smaller uploads for idle phones would break the relay link's invariant. Listing only half of the stream as held was rejected: its repeats would compete with new copies under load.

  | Phones, interval, link | Of 132 messages within 72 h, before | After |
  |---|---|---|
  | 29, 8 h, Wi-Fi | 132 | 132 |
  | 36, 8 h, Wi-Fi | 129 | 132 |
  | 48, 24 h in 8 groups, Wi-Fi | 110 | 122 |
  | 48, 24 h, Wi-Fi | 112 | 132 |
  | 48, 24 h, BLE | 113 | 122 |

  Each row is one run of real nodes in one process, in which 12 of the phones write to each other.
- **Cost:** No airtime. A phone reads up to an upload's size from its disk, and a downloader may take a repeat's weight in place of the original's. A holder of the zone key sees these copies without having to list nothing.
  A message still advances by only one log's length in each cycle of visits.
  Three days of `highlands` at scale 0.02 (one run each) delivered 69.6% before and 69.8% after within 24 h, and 95.3% within the TTL in both. In the scenario of `DeliveryRegressionTest` with
  relays of 8 MB (means of 8 seeds), delivery between districts went from 79.7% to 79.0%, and within a district from 92.3% to 92.6%.
- **Test:** `LongRelayLinkTest.messageSurvivesThePaddingOfPhonesThatVisitInAFixedOrder`, `RelayLinkTest.copiesThatTheIndexesListComeLastAndGetNoEntry`
