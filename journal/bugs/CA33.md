# CA33: a sender with 400 pending channels does not deliver to a contact that it meets

**Found by:** an independent test of variants of earlier bugs, by a model.

**Symptom:** Of 6 recipients without a fix, 5 had nothing after 8 encounters with the sender, and one needed all 8.

**Cause:** A direct offer has 12 entries, so a round named a given channel with a chance of 1 to 2%. Messages, team copies, receipts and handshakes all depended on it.

**Fix:** A summary with a 16-bit value for each pending channel follows the offer. The peer requests the addresses that match, and the sender offers a requested chain together with its packets, so four slots
are enough. Both records have a fixed count, random padding and their own salts. A sender also offers its pending chain to any contact that it recognizes.
Release 0.3.0 ignores both records, and gets two more offers in the request's space. Rejected, by calculation:

- Rotating the 12 entries takes 34 rounds.
- An offer of 416 full entries takes 1,665 bytes, against 588 for the two records.
- A summary only from a busy node would show that it is busy.
- An idle node that offers its contacts in place of padding costs nothing, but fails if both have many contacts.

**Open on packet radios.** They had the summary too at first, and a short encounter then delivered nothing ([CA37](CA37.md)). A link under 20,000 bytes/s has only the offer again.
There, a busy sender finds a contact by chance, or in the round after one in which that contact offered something.

**Cost:** Each side sends 639 more bytes in a round: 1,135 against 496 on a gateway link with a low cap, 1,878 against 1,239 on a medium one, and 14,936 against 14,451 on the fastest.
While radios had the summary, in `DeliveryRegressionTest` (means of 11 seeds) the radio airtime rose from 452 to 509 s a day, or 13%. Delivery within 24 h stayed at 0.64. Between districts it went from 0.741 to 0.733, and within one from 0.916 to 0.909; one run varies by up to 0.028.
The round timer counts the added bytes, so rounds under Bluetooth's duty cycle or a gateway's cap are further apart. The summary's processing time shows that a node is busy ([CA40](CA40.md)).
A node hashes its expected direct addresses once more in each round. With far more than 400 contacts, its chance matches exceed the request's 25 entries, and take turns.
A sender of 0.3.0 still offers 12 entries, and nothing that a receiver sends changes that. A recipient of 0.3.0 with nothing pending is found among 36.

**Test:** `BusyDirectDeliveryTest`, where `oneRadioRoundDeliversEachMessageOfABusySender` is an expected failure; the conformance client; `busy_sender_skips_contact_in_range.py`.
