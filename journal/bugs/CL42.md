# CL42: a backlog never crosses a gateway link that keeps breaking

- **Found by:** a lead of an independent test of the gateways, by a model.
- **Symptom:** With cuts every 2 to 12 kB, none of 400 messages crossed in 42 connections. All arrived once the cuts ended.
- **Cause:** A record is useless until it is whole. Its size followed the link's nominal rate, so the first copy arrived after 18 kB, which is also more than a new connection gets at the cap.
- **Fix:** On a gateway link, a round's records of copies start with about one envelope, and double. The first copies arrive after 10 kB.
  The redial's backoff stays: it protects a metered link from a peer that drops every connection.
- **Cost:** Five more records in a round with a backlog. A link that never lasts for a round's first records and one frame still carries nothing.
- **Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: A connection needs 400 bytes before its first packet of 1 kB, and each confirmed packet is progress.
- **Test:** `HubFailureTest.backlogCrossesLinksThatEachBreakAfter3Kilobytes`.
