# HI6: after a transfer to another office, a stolen phone kept getting private messages

**Found by.** The tester of deployments under faults. Reading the code showed the same for a contact that a colleague's team or introduction had added before the office's.

**Symptom.** Two teammates moved from one office to another. The second replaced one's stolen phone. The teammate's contact stayed on the stolen phone, and the new one appeared as `NAME-2`.

**Cause.** An office's facts applied only to a contact whose first Bind was its own. A contact changed office only after a reported departure, and the first office blocks both phones before it can report one.

**Fix.** Each office of the owner speaks of every introduced contact. A departure is waived while another office has the device, and still answers this phone. [The options](../office-authority.md) are separate.

**Cost.** A stolen office can also rebind the contacts that a colleague or another office has introduced. A waiver takes one notice and its receipt. A worker who leaves a second office, and stays at the first, is `departed` for one round trip to the first.

**Not fixed.** An office tells only those whom it has connected. If two former teammates move to different teams of the second office, neither learns of the other's replacement.

**Test.** `OfficeTransferTest`, of which 4 of 6 failed, and `TwoOfficeConvergenceTest`, of which 12 of 60 histories failed.
