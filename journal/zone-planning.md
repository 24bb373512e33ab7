# Planning zones from a spreadsheet

## Adjacency without routes

| Graph | Why not, or why |
|---|---|
| k nearest neighbors | Disconnected when villages cluster in valleys |
| Minimum spanning tree | Connected, but one route per pair of zones, with long detours |
| Delaunay | Long edges along the hull, which nobody travels |
| Gabriel | Contains the spanning tree, and drops an edge when a village lies between its ends. Chosen. |

This was argued, not measured against delivery. Testing all pairs against all sites is cubic. Instead, each site repeatedly takes its
nearest remaining candidate and discards the half-plane behind it. With 3,000 boxes the whole of `network create` takes 2.9 s, against
1.6 s with 300.

## Merging

The smallest group below the minimum joins the neighbor with the most trips per worker of the merged zone. Trips alone would pull every
hamlet into the market town's zone, and larger zones deliver less.

## Stable IDs

Envelopes, invitations and contacts hold zone IDs, and nodes get an update days apart. Planning from scratch could renumber or split zones
after a change of one row. An update therefore starts from the previous zones. A removed zone keeps its ID as an empty neighbor of its successor.

The first release only merged, so one wrong setting turned 173 zones into 20 for ever. Now the merge is also run inside each previous zone,
which splits if every part reaches the minimum. With unchanged rows that repeats the original merges, so nothing moves. The operator's state
keeps each relay's retired zone, and a split revives that ID, so contacts that never heard of the merge are right again.

## Times of release 0.2.0

Median wall time of three runs of `./driftpost`, on randomly placed relays of 20 to 259 workers. AMD EPYC, 32 shared cores, load average 20.

| Relays | Zones | Network file | `network create` | `network update` | `relay provision --all` | `network health` |
|---|---|---|---|---|---|---|
| 300 | 220 | 14 KB | 1.0 s | 1.0 s | 1.6 s | 0.8 s |
| 3,000 | 2,139 | 142 KB | 4.0 s | 4.3 s | 23 s | 4.0 s |
