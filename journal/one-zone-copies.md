# Initial copies with one zone

A `zoned` network with one zone must deliver no less than `baseline`. On the recorded workplace trace (217 phones, no positions, 18,149 messages) it
delivered less. Both used 16 copies, but `zoned` pays for its privacy rules: a phone requests about 3 entries of an announcement, so matches wait for a
later encounter, and in this sparse trace there often is none.

```sh
./driftpost scenario import workplace_InVS15_tij.dat.gz --format sociopatterns --out workplace
./driftpost replay workplace --out result [--design baseline] [--set NAME=VALUE]
```

| Variant | Within 24 h | Within 72 h | kB per phone-day |
|---|---|---|---|
| `baseline` | 30.8% | 55.9% | 183 |
| `zoned`, 16 copies | 29.6% | 55.0% | 191 |
| and no receipts or re-sends | 29.9% | 53.5% | 159 |
| and 64 address tests per channel | 29.4% | 55.0% | 191 |
| and no privacy rules | 31.2% | 58.4% | 172 |
| and 8 entries per request | 30.6% | 57.4% | 290 |
| and 32 copies, for receipts too | 33.7% | 62.9% | 339 |
| `local_copies` (32), a quarter of that for receipts, 2 entries per request | 34.0% | 62.6% | 244 |

The first guesses, receipts and the budget of address tests, were wrong. Larger requests buy little for their airtime. One zone now uses `local_copies` and
`control_copy_share`, like any message that stays in its zone. The gain over `baseline` comes from the copies, not from better routing.
