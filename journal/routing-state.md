# Routing state and stays across a kill

The app is killed and never closed. Release 0.2.0 saved weights and labels on `close`, or after 6 hours, by deleting and rewriting one file. After a kill,
2,000 recent copies had a weight of 0.004 and none was offered again. A restart also reset the owner's limits, and lost the fix.

## Saving

| Option | Result |
|---|---|
| An index file for each segment, rewritten when dirty | Not built: an encounter changes weights in every segment, so each save would rewrite all. |
| A log of changes with sorted offsets, appended after each encounter | 23% of a replay's CPU: 9% sorting, 6% formatting the file's name, 5% the simulated disk. Most entries were back-offs. |
| Unsorted entries of 7 bytes, at most every 4 minutes, for a changed flag, hint or half octave of weight | Chosen. 8%, of which half was the simulated disk's search for envelopes. |

With 450,000 copies in an encrypted store, the sorted version took 0.3 ms for a save without changes, 2.5 ms for 3,000, and 75 ms for a snapshot. A snapshot
is synced before the old file goes. One side effect remains: the size of the whole store decides when a snapshot happens, and so which small changes a kill loses.

A copy that is newer than the last save is private, which is safe, with a weight of 0.25. That alone did not save a message at a killed gateway, whose link
sees only local copies. So a courier saves after each encounter, and an unsaved counted copy is local: every stay starts with a save.

## Opening

Header files hold the first 15 bytes of each item of a finished segment. Opening 450,000 copies took 290-930 ms of CPU without them and 170-490 ms with them;
with software AES and the C1 compiler, 1,590-1,840 ms and 450-650 ms. They cost 8% more disk, and a third for the smallest envelopes. So stores under 48 MB
have none, and larger ones fill 74% of their space. A payload that is damaged after its segment was synced now stays unnoticed until compaction.

`CacheLog.removeSegment` still scans the indexes. A segment is a 48th of the capacity, so that is at most 48 integer comparisons for each item that it held,
and the lookup by address that would replace it costs a cache miss.

## Stays

A stay ended lazily, when an encounter came over 30 minutes after a fix, so a peer could end it, and every night indoors did. Now only time in motion ages a
fix, and a lapse takes effect whether or not a peer comes. Motion of under 2 minutes counts nothing: otherwise an evening's walks through the house add up
to 30 minutes. The time for which the process was dead counts as motion, because a phone may have been switched off and carried away. Hosts therefore save every
5 minutes.

The hysteresis is 150 m from the bisector of two sites, five times a fix's error. A difference of the two distances would not do: far along a border it is
small even well inside a zone.

## Limits

BLE counted as Wi-Fi, which had 6 minutes a day. The flash limit charges four times a copy's length. On `highlands` 0.02 with Android hardware a phone
appended 3.9 times what it cached, before the saves became smaller. Charging the real writes would let the compaction of private copies decide what a worker
link is refused.

Every new stay reset the limits, so a phone whose fix lapsed every half hour had none: in `UsageLimitsTest` it stored 26,066 copies, where its flash limit
allowed 2,812. Worker links must not see an earlier stay, but resident links may. So a second set of levels, for resident links, lasts until the zone changes,
and that phone stores 3,200. Only the stay's levels are saved, so a restart forgets the earlier stays.
