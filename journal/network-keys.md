# Distributing and rotating keys

## Problem

Disclosure by link class needs keys that relays lack. The released rotation put the new network key into the network file, which spread
under the old key, so a revoked relay had it within 20 s.

## Where the key records travel

Sizes are for 300 relays in 220 zones. Only the last option was built; the others are calculated.

| Option | Bytes per rotation | Verdict |
|---|---|---|
| Each holder's record as an envelope to its zone | about 600 envelopes | Delivery to far districts is below 60% within an envelope's life, and a village that misses its record is cut off. |
| Separately signed records, flooded | about 80,000 (a 64-byte signature each) | The subset of records that a phone holds is a 600-bit marker, and a node can have a map without its keys. |
| One table in the network file | 49,253, on a file of 14,168 | One signature, one commit, and the existing transfer. A node's keys are a function of its code and its file. Chosen. |

The design preferred separate records, to keep the file small. It stays small until the first rotation, because a code carries generation 0.
After that, every update carries the table. Secrets have 16 bytes, which saves a third of it. I first assumed that the store took a file
of any size: a rotation of 3,000 relays (641,379 bytes) exceeded its record limit, so the file is now stored in parts.

All keys rotate together. A leaked village code holds the worker key, which is global, so rotating single zones would still need a record
for every village.

## Who passes an update on

A relay that gives one phone an update early can recognize that phone anywhere. Phones therefore take a file only from phones, and show a
relay their serial number only at home. `update_spread.py` floods 63,421 bytes through a scenario's encounters from one phone, at the links'
nominal rates, with no competing traffic and no duty cycle. The cells are the shares of phones / relays that have the file.

| Scenario | Rule | 2 days | 4 days | 7 days |
|---|---|---|---|---|
| `highlands`, scale 0.5, seed 1 | Relays pass it on | 93.3 / 94.0 | 99.0 / 99.3 | 100 / 100 |
| | Phones only | 91.3 / 92.0 | 98.9 / 99.3 | 100 / 100 |
| | Phones only, all links at 600 bytes/s | 52.2 / 52.0 | 96.4 / 96.0 | 99.8 / 99.3 |
| `monsoon`, scale 0.3, seed 4 | Relays pass it on | 85.5 / 86.7 | 99.5 / 100 | 100 / 100 |
| | Phones only | 82.6 / 85.6 | 99.4 / 100 | 100 / 100 |
| `herders`, scale 0.3, seed 8 | Relays pass it on | 94.0 / 100 | 100 / 100 | 100 / 100 |
| | Phones only | 93.9 / 100 | 100 / 100 | 100 / 100 |

My first version missed two ways around the rule. A relay could tunnel an updated phone's link to a distant target, so the offer now names
the sender's site. And it could probe any phone with the next network key, so phones accept that only from a day before the switch.

The rule costs at most 3 points after two days, and nothing within the default overlap of 14 days. Restricting it further to `resident`
links would also stop a holder of one code from marking phones this way. I rejected that: after a split, the old and the new file give
different zones at one spot, and a phone that misses a rotation is cut off.

## Enrolling in person

| Option | Verdict |
|---|---|
| Show the village's code | A photograph is as good as the code, and with the network file it needs some 50 QR codes. |
| Scan a public key, then show the code sealed to it | Safe, but needs two cameras and the same 50 QR codes. |
| Show a ticket, and send the code over a link | One QR code of under 160 characters. The first claimant's key binds the ticket, so an interrupted transfer can be repeated. Chosen. |

Someone who photographs the ticket and claims it first gets the keys; the colleague's enrollment then visibly fails.

## Coarse positions

Random offsets average out over several files, so positions are rounded to a grid. The cell is at most a third of the distance to the next
relay, so that a phone beside a relay still finds that relay's site, to which the wrap key is bound.

## A file of bounded size, and catching up

Each revocation added a generation, so eight within one overlap made 362 KB, which phones ignored. And the network key rotated, so a device
that had missed a switch could open no link at all. These options were reasoned about; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A revocation while a switch is pending | Restart the overlap: at three revocations a day the switch never comes. Queue it: the operator would have to sign again later. | Replace the pending generation, and keep the earlier start |
| What an old proof is | A hash chain of worker keys: the verifier tries every generation, and stored keys are no chain. No proof: any relay reads a phone's serial number. | The worker key of generation 0, which every generation passes on, with those of the last 0.2.0 file |
| Where replaced zone keys stay for 100 h | In the file: a third generation or more | In each node's store |
| A link to the node itself | Remember open handshake hashes: a relay can close one end first, or flush the list | A hello code under a key that exists only in memory; 8 bytes |

The network key no longer shuts out a stolen relay. It never proved anything, and relays now need no key records.

## Giving relays the file

The offer at home told a relay where a phone lives. No rule can hide everything: a relay that learns a file from a phone learns that the phone has it.

| Option | Verdict |
|---|---|
| Offer wherever the phone has the zone's key | With several updates a day, the serial number links visits |
| Offer only in the stay in which the file arrived | Silence then means "has just arrived" |
| Offer once for each file, or once a day | A lying relay uses the offer up, and so marks the phone |
| Offer with a small probability | Sound, but a small village's relay refuses uploads for days after a switch |
| Only couriers offer | Most villages have none |
| A signed edition for each generation, which revocations do not change | It shows the map, the settings and the generation, which the zone signature shows anyway. About 70 bytes a generation. Chosen. |

Sizes of `network.dpn` for 300 random villages in 208 zones, all relays provisioned:

| | 0.2.0 | Now |
|---|---|---|
| 8 revocations in the first overlap | 490,187 | 59,576 |
| The same 0.2.0 directory after one update | | 59,885 |
| 100 revocations, with a current and a next generation | not measured | 113,137 |
