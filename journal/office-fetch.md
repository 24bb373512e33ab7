# Fetching with thousands of contacts

**Problem.** A query holds 1,024 addresses, and a node expects 24 for each channel. Copies whose weight other phones have taken are not offered, so an office found only those of its likeliest contacts.

| Option | Why not |
|---|---|
| A query of many pages | 40,000 contacts need 2 MB, and 350 kB for only 4 addresses each, whatever the carrier holds |
| Ask for the usual announcement | It has the heaviest 16,384 copies, and the missing ones are the lightest. A request named at most 255 entries a page, and a holder dropped replies beyond 1,024 |
| A whole announcement in every round | A phone that stays near the office would spend up to a fifth of its time on it |
| A whole announcement at a link's start and every 15 minutes, beside the query | Chosen: about 2 bytes for each copy of the carrier, and the office does the work |

The others were not built. `ManyContactsTest`, one visit of 30 s in virtual time:

| Contacts | Messages at the carrier; other copies | Link | 0.4.0 | Now |
|---|---|---|---|---|
| 400 | 200; 1,000 | Wi-Fi | 192 | 200 |
| 4,000 | 200; 1,000 | Wi-Fi | 20 | 200 |
| 4,000 | 2,400; 1,000 | BLE | 356 | 2,400 |
| 4,000 | 200; 60,000 | Wi-Fi | 20 | 200 |
| 40,000 | 600; 20,000 | BLE | 6 | 600 |

The next round would cut the replies short, so the holder must not end its round early. The first design had it wait for the office's end record, with which two offices wait for each other. An empty request now marks the last one.

**Cost.** A resident sees that a node has over about 200 channels, and any resident can learn how many copies a phone has for the zone. Peers without the zone key see neither. With 40,000 contacts about 60 replies are false matches.
A packet radio is excluded: its announcements have a margin of 8 bits, at which 960,000 addresses match 3,750 entries by chance.
