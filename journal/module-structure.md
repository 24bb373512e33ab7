# Policy and mechanism

## Problem

A routing rule lived in one of six classes, the design was tested in over 20 files, and the relay's jar held the replay.

## Decision

`core.policy` makes every decision, behind `RoutingPolicy` and `AddressingPolicy`; `encounter`, `carry` and `channel` only execute.
`ArchitectureTest` enforces the boundaries. `host` holds what the daemon and the app share, and `operator` the operator's tools.

The tag `zoned-1` is commit b8f95e5: the last one with the old router, and with the new profiles and reports. The plan was to restructure
first and tag afterwards. We tagged first, and restructured while replacing the router, since most of the code to be moved was about to be
deleted. So `deliveries.csv` was not held byte-identical across the move. The check instead was `baseline`, whose rules did not change:
34.73% before and 34.85% after (`highlands` 0.1, seed 1), with a new encoding of its announcements.

A host needs about 40 types of `core`, not the 25 that we aimed at. Java's packages force more to be public.
