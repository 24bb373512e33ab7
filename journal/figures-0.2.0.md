# The figures of release 0.2.0

All scenarios are [synthetic](../docs/scenarios.md) unless noted. Constants were tuned on other seeds, except `daily_uploads`. Each figure is one run with real
nodes and cryptography, and no run broke a promise. Privacy is in the [threat model](../docs/threat-model.md), and the daemon's speed in [performance](feature-speed.md).

    ./driftpost scenario generate --profile highlands --scale 1 --seed 7 --out highlands
    ./driftpost replay highlands --seed 7 --out results [--design baseline]

*Default* figures are from commit 9949dd2 with the upload limit of d25af9b; later fixes, such as that of a list's receipts, are not in them. *Unlimited* ones are from adfa7d2, which equals `--set daily_uploads=1000000`: with that setting, relays
can follow phones over Wi-Fi. The radio carries 2,700 bytes/s with 5% loss and no duty cycle, and Wi-Fi 250,000. Relays have 8 MB. Phones have 32 MB,
and 2 to 32 MB in `highlands`, `monsoon`, `harvest` and `campaign`.

## Delivery

Percent of offered messages delivered within 24 h / 72 h. Scale 1 is 40,000 phones. The bound is flooding without any limit, in 72 h. A dash was not measured.

| Profile, scale | `baseline` | Default | Unlimited | Bound | Radio, Wi-Fi (min); flash (MB) |
|---|---|---|---|---|---|
| `highlands` 1 | 27.2 / 34.9 | 46.2 / 78.4 | 46.2 / 81.0 | 97.8 | 20, 0.5; 7 |
| Its other districts | 0.1 / 0.2 | 5.7 / 37.8 | 5.0 / 41.0 | 91.6 | |
| `monsoon` 0.5 | 26.3 / 33.6 | - | 39.7 / 72.7 | 87.9 | 28, 0.7; 7 |
| `harvest` 0.5 | 21.5 / 26.8 | 35.2 / 60.7 | 34.9 / 62.8 | 93.3 | 20, 0.6; 8 |
| `campaign` 0.5 | 14.6 / 21.1 | - | 50.8 / 90.5 | 99.2 | 15, 0.4; 5 |
| `herders` 0.5 | 32.3 / 48.7 | 58.5 / 87.3 | 57.5 / 87.2 | 100.0 | 18, 0.5; 4 |
| `sparse` 1 | 39.3 / 43.4 | - | 65.5 / 88.5 | 100.0 | 21, 0.4; 5 |
| `valleys` 1 | 40.0 / 47.6 | - | 74.4 / 94.4 | 100.0 | 29, 0.9; 8 |
| `valleys` 0.2 | - | 79.6 / 99.8 | - | 100.0 | 30, 0.8; 8 |

The last column is the mean per phone and day, of the default run where there is one. On `highlands` the busiest 1% of phones use about 2.5 times
that radio time, and reach the flash limit. `campaign` refuses none of its sends.

At scale 0.2, against the tag `zoned-1`, which spends a fixed number of copies:

| Profile | `zoned-1` | Unlimited | Radio (min) |
|---|---|---|---|
| `slow-radio` | 55.7 / 89.9 | 63.9 / 97.9 | 40 |
| `surge` | 57.1 / 92.3 | 68.4 / 95.3 | 35 |
| `camps` | 54.4 / 81.9 | 80.6 / 98.4 | 24 |
| `explorers` | 57.0 / 86.7 | 84.6 / 99.2 | 29 |
| `relocation` | 49.1 / 91.9 | - | - |

On the recorded SocioPatterns workplace trace (217 phones, no relays; Génois and Barrat, 2018), `zoned` delivers 39.7 / 74.5 and `baseline` 31.0 / 55.9.
The bound is 83.4.

## Options

What an operator can buy or must expect, on `highlands` at scale 0.1. All but the first row are *unlimited*.

| `replay` option | All | Other districts |
|---|---|---|
| Default | 43.1 / 77.1 | 8.4 / 52.1 |
| `--set daily_uploads=1000000` | 44.2 / 81.3 | 9.3 / 58.8 |
| `--couriers 0.01` | 44.1 / 81.3 | 9.5 / 58.9 |
| `--phone-storage 64MB` | 44.2 / 85.5 | 9.5 / 71.3 |
| `--links ble` | 44.5 / 83.8 | 9.8 / 67.8 |
| Those three together | 45.6 / 87.2 | 11.5 / 77.0 |
| `--gateways` | 48.7 / 87.9 | 28.8 / 85.5 |
| `--links lora-default`: about 600 bytes/s at a 1% duty cycle | 34.4 / 74.3 | 3.3 / 44.0 |

This scale has two districts, so its figures for other districts are higher than those of scale 1.

**Relays that serve nobody.** In the threat model's 3.5-day `highlands` run, delivery is 59.6% when every relay only attacks, against 72.7% with
honest ones (*unlimited*). On `valleys` it is 96.9% against 97.7%.

## Load

`highlands` at scale 0.05, with `--load F`, *unlimited*:

| Load | Offered | Delivered in 72 h | Within 24 h / 72 h | Radio (min) |
|---|---|---|---|---|
| 1 | 149,886 | 136,000 | 60.4 / 90.9 | 20.0 |
| 3 | 449,658 | 336,000 | 51.3 / 74.7 | 30.7 |
| 10 | 1,498,860 | 805,000 | 40.6 / 53.7 | 42.7 |

## One encounter

    mvn -q -Dquick -DskipTests package
    classpath=cli/target/driftpost.jar:core/target/test-classes
    java -cp $classpath org.driftpost.core.encounter.AnnouncementBenchmark 7
    java -cp $classpath org.driftpost.core.carry.BulkPathBenchmark

| Case (commit 93e8393, one AMD EPYC core) | Result |
|---|---|
| A relay with 60,000 envelopes on the radio: fetched within 24 h, with 30 s or 10 s every 8 h; in 4 passes after 3 days away | 100%, 91.7%; 96.9% |
| CPU per envelope, sending and receiving: a relay's stream; between phones | 0.51 and 1.80 µs; 1.10 and 2.03 µs |
| Heap per stored copy | 30 bytes |

[journal/bulk-path.md](bulk-path.md) compares these with the roofline.

## Replay speed

[Distributed](../docs/replay.md#workers) over virtual machines of 8 AMD EPYC cores and 32 GB, with JDK 17 and `--no-checkpoints`. Allow 2,500 phones for each.
The times exclude the report.

| Week, at scale 1 | Worker cores | Time | CPU per encounter | Threads busy |
|---|---|---|---|---|
| `highlands`, default | 128 | 23 min | 5.3 ms | 60% |
| `valleys`, *unlimited* | 160 | 28 min | 11.5 ms | 71% |
| `highlands`, `baseline` | 32 | 13 min | 1.1 ms | |

A town relay's encounters run one after the other, so even `highlands` at scale 0.1 takes 10 to 14 minutes on 16 cores.
