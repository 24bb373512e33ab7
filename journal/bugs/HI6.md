# HI6, CO1, CO2, CO7: after a transfer to another office, a stolen phone kept getting private messages

**Found by.** The tester of deployments under faults (HI6), and the tester of the core (CO1, CO2, CO7).

**Symptom.** Two teammates moved from one office to another. The second replaced one's stolen phone. The teammate's contact stayed on the stolen phone, and the new one appeared as `NAME-2`. A workers' own team could take a contact from its office in the same way (CO7).
At a departure the contact moved to any office with an active Bind, also a stale one (CO2), and with two such offices back and forth without end (CO1).

**Cause.** An office's facts applied only to a contact whose first Bind was its own. A contact changed office only after a reported departure, and the first office blocks both phones before it can report one.

**Fix.** Each office of the owner speaks of every introduced contact. A departure is waived while another office has the device, and still answers this phone. [The options](../office-authority.md) are separate.

**Cost.** A stolen office can also rebind the contacts that a colleague or another office has introduced. A waiver takes one notice and its receipt. A worker who leaves one office and stays at another is `departed` for a colleague at both, until the other office is heard. That can take a round trip.

**Second fix.** An office told only those whom it had connected, so former teammates in different teams of the second office learned nothing. A phone now reports the colleagues of its other offices. The office stores the report, and issues facts only once a device of the pair is retired.
Telling the whole staff would cost 40,000 notices for each replacement. Introducing each reported pair at once needs no record, but costs two facts a pair, and misses a phone that is stolen before its own report has arrived.

**Its cost.** One notice for each 28 colleagues, also to an office that has removed the worker. The office learns who knew whom at another. A modified phone that knows a colleague's device ID can get itself introduced at the next replacement. An office with 0.5.0 discards the report, and [gets it again](TT10.md) after its upgrade. Two workers who share no office are still not told.

**Test.** `OfficeTransferTest`, of which 4 of 6 failed, and `TwoOfficeConvergenceTest`, of which 12 of 60 histories failed.
