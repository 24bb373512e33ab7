# Revoking a village without a visit

A dismissed worker keeps the village's key. Revoking it made about 130 workers enroll again in person, so with 10% turnover an operator would never do it.

The operator now seals the village's next holder key for each remaining phone, and the offices forward it. A grant has about 156 bytes and fits one envelope.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do grants travel? | Over each worker's office channel | In the network file: every phone would carry 20 kB for each revoked village, and see how many phones it has |
| Which old key seals it? | The one whose number the phone has stated to its office | The sheet's village: a worker who has moved, or a misspelled village, would get a grant that does not open. All earlier keys of the village: one that leaked a year ago would then suffice, with a false listing |
| Which village does a number belong to? | The operator's own record of her revocations | The phone's word: any worker could then ask for another village's key |
| What confirms it? | The phone states its new number | The receipt: it also comes for a grant that did not open |
| Who can make one? | Only the operator, by a signature (64 bytes) | No signature: a stolen office has its own village's old key and every device key, and could destroy those enrollments. Checking the grant against the network file needs no signature, but needs a pending state, since the file can come later |
| When does it apply? | At once; the phone keeps its present key sets | At the switch: one more state, and a late confirmation |
| Until when? | The switch | Without a limit, the old key would prove less and less, and the phone can no longer be reached through carriers anyway |

Each phone sends one more notice of 9 bytes during the roll-out, and its office keeps a record of 25 bytes. The office keeps a grant after its confirmation, so a phone that restores an older backup gets it again.

`network grant` sealed 40,000 grants in 20 s, in one run on an overloaded machine; a village has about 130.

Found while building: the operator's record kept only a village's last revocation, so a second one within the overlap would have lost the first code's phones. It now keeps the numbers that still have keys.
A phone's open one-time codes end with the grant, since the dismissed worker may hold one. A restored office lists nobody before its next sync, since its backup may name that worker.

Not covered: a code that only a merged copy of the operator's directory had issued, and a revocation signed by 0.4.0; those phones enroll in person. The fault simulator does not issue grants.
