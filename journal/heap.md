# The heap of a full store

## Problem

The rebuilt `core/channel` needed more heap for each message than 0.4.0. A full store of 32 MB upgraded within a heap of 64 MB, and then did not load.
And a computer's default capacity of 1 GB, which is meant for an office's inbox, also enlarged the cache: a daemon under the service's `-Xmx64m` died at 649,160 copies.

## Messages

Method: a store of 32 MB with 183,707 received and 59,836 sent short messages, built as in `LargeUpgradeTest`, and loaded by an `Endpoint` under the serial collector of JDK 17.
The objects are the total of the class histogram, of which the JVM and its class path take 8 to 10 MB. The heap was tried in steps of 4 MB.

| | Objects | Smallest `-Xmx` that loads it | Objects of a received message | Of a sent one |
|---|---|---|---|---|
| 0.4.0 | 45 MB | 56 MB | 88 B | 120 B |
| Rebuilt | 69 MB | Above 64 MB | 120 B | 370 B |
| Now | 52 MB | 52 MB | 72 B | 250 B |

| Change | Saved for each message |
|---|---|
| A received message has its header's fields, with 32-bit times, and shares its conversation and author | 48 B |
| The deduplication index is a set; the map's values were never read | 6 B |
| A conversation's sent messages are a `NumberedList`, not a `LinkedHashSet` | 45 B |
| A sent message has a list only of its earlier attempts | 48 B |
| The first deliveries are a `long`, as in the state word; a listing's row has no ID | 24 B |

Not built: merging a sent message's header and latest attempt into its entry would save about 60 B more, for a forwarding method for each field.
Reading headers from the disk would make each listing of a conversation read all its records.

## Capacity

| Option | Result |
|---|---|
| 32 MB again for all | An office's inbox stops |
| 32 MB only for couriers and gateways | Built first. Any other daemon under the service still dies, from copies or from messages |
| A service heap of 3 GB | More than a relay's memory, so the kernel kills the process instead |
| One lower limit for every cache | Takes storage from the app's 128 MB, and from a gateway that was given more |
| **A third of the heap, and a stored limit for others' copies** | Chosen |

The store above takes 1.3 bytes of heap for each byte of capacity, and by the records' sizes one-byte texts take about 1.8. The rest of the factor 3 is for listings and the host.
The service has no `-Xmx`, so that `init` and `run` see the same heap: 128 MB on a computer with 512 MB, and a capacity of 1 GB from 12 GB of memory.
The limit on others' copies is stored only with a default capacity, so `--storage-bytes` means what it did in 0.4.0.

## Contacts

40,000 open invitations take 96 MB of objects, and 73 MB in 0.4.0. Neither fits a heap of 64 MB. Most of the difference is `ContactStore`'s index: three boxed keys for each contact, each with a list. [office-cost.md](office-cost.md) has what followed.
