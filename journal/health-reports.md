# How boxes report to the operator

## Options

| Option | Problem |
|---|---|
| Encrypt to an operator's key in the network file | Needs a second kind of envelope and an address that everyone knows, which relays can single out and flood. |
| Import a channel from a secret in the bundle | Whoever finds the bundle can read and forge that box's reports for ever. |
| An ordinary invitation in the bundle | Chosen: single-use, and a report is a message like any other. |

Two doubts about invitations were tested.

- Phones do not announce to boxes, so a box may never fetch the handshake reply. In `OperatedNetworkTest` a box accepts an invitation 60 days
  late, meets each courier once, before that courier meets the operator, and still gets its reports through for 40 days.
- The operator has one channel per box, and a fixed budget of address tests. In a one-off simulation with default settings, every box met the
  office's box daily, and the operator met it for 60 s three times a day. Over five days the operator received 1,500 of 1,500 reports from
  300 boxes, and 14,996 of 15,000 from 3,000. Transit between zones was not part of it.

## Certificate numbers

They are random. With a counter, an operator who restores an old backup would issue a number twice, and revoking one box would revoke another.
