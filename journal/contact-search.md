# Contacts who both move

## Problem

In `relocation` a third of the teams move on one day. A mover tells its contacts, and they re-send. When both
ends of a channel move, each update goes to a zone that the other has left, and the channel stays dead until
the two meet. At scale 0.05 these channels carry 14% of the messages and delivered 24% of them.

## Options

| Option | Outcome |
|---|---|
| A contact who stayed forwards the new zone | Not built: it tells a third party who talks to whom |
| The mover also requests in every zone that it visits | Not built: real requests away from home identify a visitor |
| Send the messages to the nearby zones | Not built: the cost recurs with each message |
| Send one empty packet to each of the 12 zones nearest to the contact's last home | Chosen |

`relocation`, scale 0.05, seed 1, percent within 72 h, one run each. Rows in one group share a build.

| Variant | All | Both moved | Only the recipient moved | MB per phone-day |
|---|---|---|---|---|
| No search, early routing | 80.9 | 21.9 | 79.6 | 1.57 |
| Search every contact at once, with a message's copies and pending receipts on board | 83.8 | 69.3 | 71.0 | 1.70 |
| | | | | |
| No search | 84.9 | 23.9 | 87.8 | 1.97 |
| Search only unconfirmed contacts, with fewer copies and no receipts | 91.0 | 75.5 | 85.4 | 2.05 |
| | | | | |
| The same, also repeating the update to the last home | 91.6 | 77.8 | 86.8 | 2.01 |
| Search only contacts with pending messages | 90.9 | 70.0 | 87.7 | 1.97 |
| | | | | |
| Later routing; a new home's update has a receipt's copies | 94.2 | 80.7 | 92.1 | 2.16 |
| It has a message's copies (chosen) | 94.3 | 79.3 | 93.4 | 2.19 |

At scale 0.2 the search raised delivery from 86.3% to 89.0%, for 2.18 instead of 2.09 MB.

The first variant crowded out other traffic. The chosen one uses the hours between a long stay, which is announced
as a trip, and the change of home: contacts who have answered by then are not searched for. A phone with 400
contacts still sends up to 4,800 small envelopes when it moves.

Since 0.6.0 the search waits for a pending item, and covers fewer zones: [movers.md](movers.md#searches).
