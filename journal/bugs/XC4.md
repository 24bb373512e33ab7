# XC1, XC4, XC5, XC7: a corrected wrong card linked two workers for good

**Found by.** The tester of contacts and offices. Each starts with Chandra's phone scanning Bina's card and then its own, after Bina's teammate has had the first Bind.

| ID | Then | Symptom at the teammate |
|---|---|---|
| XC4, XC7 | The office replaces Chandra's phone, before or after Bina connects | The two contacts merged, and one worker read the other's messages |
| XC5 | A second office introduces Chandra | She never became a contact |
| XC1 | That office replaces her phone | The contact `Bina` moved to her new phone |
| CD1 (by reading) | Bina is Chandra's supervisor | The office never introduced the two, since Bina's row "had" that phone |
| CD2 (by reading) | Chandra departs before Bina connects | Bina showed as `departed` |

**Cause.** The fix of [PG121](PG121.md) recorded the correction as a replacement: the phone became a former device of Bina's row, and its Retire was that of a stolen phone. Every rule that finds a person by a former device then took the two for one.

**Fix.** The office keeps such a device in a list of its own, and its Retire has a flag: the device was misbound. By merge rule 11, it then links its subject to nobody. A phone passes the flag on in its own teams.
A later user's Retire that overtakes the flagged one offers no successor to the earlier user.

The random histories then found CD3: Chandra's Bind overtook the flagged Retire, and following it merged her contact with Bina's, which still had that phone. The same merge took a contact that the teammate had from an invitation. An offer now waits while another contact has its device under another subject and name. A real new phone that the owner already has under another name therefore causes a question.
They also found that the flagged Retire kept a departure from a second office from being waived; the same check kept a restored office from recovering the phone.

XC1 also needed the fix of [WR2](WR2.md), which is undone. If the office replaces Bina's card and no correction arrives, the Retire has no flag, and that fix still redirected the contact.

| Option | Why not |
|---|---|
| Infer the mistake from the earlier users of Chandra's Bind | A teammate of Bina alone never gets that Bind |
| Name the subject as its own earlier user | Release 0.5.0 would exempt the contact from that Retire, and write on to the wrong phone |
| Derive the list from the office's facts | A pass over a supervisor's 1,000 logs for each Bind |
| Refuse the second card, as 0.5.0 does | A void card is never answered, and the office has bound the wrong row by then |

**Cost.** 1 byte in such a Retire, or 5 where it had no time; 9 in the contact's record.

**What remains.** A teammate with 0.5.0 ignores the flag, and can still join the two. So can one that departs before the correction ([CD4](CD4.md)), and one that has the wrong phone under exactly Bina's name. A contact that a colleague has introduced under the wrong name is corrected only by that colleague's team, not by the office.

**Tests.** `MisboundDeviceTest`, whose first seven cases failed before, and `TwoOfficeConvergenceTest.wrongCardsJoinNoWorkers`.
