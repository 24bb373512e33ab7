# Paging, batches and idle compaction

All figures are from an AMD EPYC with 32 shared cores, at a load average of 9-41. Old and new builds ran alternately.

## Spreadsheets

A 4,000-row command took 9-18 s through a daemon. Profiles showed nothing quadratic. Each row paid for a connection, a request
through two cold HTTP stacks, and an fsync. Keep-alive removes only the first, and [was refused](feature-speed.md).

`POST /v1/batch` carries 50 rows, and `Messenger.runBatch` gives them one commit. The runs without a daemon show the gain of the
shared commit by itself. Seconds, without the class data archive:

| Command | Alone, before | Alone, after | Daemon, before | Daemon, after |
|---|---|---|---|---|
| `invite export` | 2.4, 4.9, 4.2 | 0.9, 0.9, 1.0 | 9.9, 12.0, 11.7 | 2.2, 2.0, 2.2 |
| `invite import` | 7.2, 7.6, 9.4 | 4.4, 4.8, 4.2 | 14.4, 16.2, 17.8 | 4.9, 4.6, 4.4 |
| `send --to-file` | 3.1, 3.0, 3.2 | 1.4, 1.2, 1.4 | 8.9, 12.0, 11.4 | 2.0, 1.9, 1.8 |

A batch runs as one call on the node's thread, so no envelope leaves and no result is shown before the commit. That also stalls
encounters, which is why it has only 50 rows. In a nearly full store it commits early, so it refuses nothing that single requests
would store. The cost: a lost response loses up to 50 invitation URIs instead of one.

## A large inbox

Listing 100,000 messages nearly filled a 64 MB heap. The options for a cursor:

| Cursor | Verdict |
|---|---|
| An offset | It shifts when the quota removes old messages |
| The message ID | The sender chooses it, so two contacts can use the same one, and its message may be gone by the next page |
| The sequence number in the record's state word | Chosen: it is stored already, is ordered, and outlives its message |

The inbox's queues are not in sequence order, because `receive` can hold a message back. A scan for each page would have been
quadratic, so `MessageIndex` keeps a sorted list, at one reference per message. It also fixed `inbox --limit`, which assumed that order.

The daemon uses the same pager for a request without a limit, so existing clients gain too. For three `curl` requests after each of three starts:

| Build | First request | Later requests | Full collections |
|---|---|---|---|
| Before | 3.7, 2.4, 2.8 s | 1.5-2.6 s | 80, 51, 51 |
| After | 1.7, 1.7, 1.7 s | 0.7-0.9 s | 1, 1, 1 |

The chat page was left with its growing limit. It reloads a conversation after each change to update the states of sent messages, which
a cursor would not do. Its cost follows the messages shown, not the inbox.

## Compaction before a send

`Node.handleIdle` compacts one segment when a full store has less than 4,000 bytes of room. Two full 8 MB stores took turns at commits that
replace two envelopes, in four rounds of 2,000:

| Store | Commits that compacted | Compactions when idle | p99 of a commit, ms |
|---|---|---|---|
| Before | 71, 84, 80, 81 | 0 | 4.1, 3.2, 3.5, 3.4 |
| After | 1, 0, 0, 0 | 71, 83, 81, 80 | 1.4, 2.0, 2.9, 2.1 |

`DaemonBenchmark` could not resolve that gain under this load: the p99 of an idle box's send was 14.6, 11.8 and 12.3 ms before, and 15.5, 9.2
and 16.1 ms after; during encounters 14.8, 9.6 and 9.3 ms before, and 12.3, 11.2 and 11.6 ms after. It stays because it adds no compaction and takes four
syncs out of those sends. A sync takes 0.6 ms here; slower storage was not measured.

## The order of writing

A cursor must follow the order of delivery, or a late message falls behind it. Released clients take the next cursor from a page's first or last message, so
a request with `limit`, `before` or `after` keeps that order, and only a whole listing or `order=writing` is sorted. Sorting the newest N *deliveries* was
wrong: after 4 8 5 6 7 2 3 1, `inbox --limit 3` would show 1 2 3. It now takes each contact's last written messages.

Sorting 100,000 parsed messages does not fit in 64 MB, so a first pass notes only the overtaken keys, and a second holds messages back. That made the whole
inbox the worst gap of the benchmark: 39 ms in the library against 1,186 ms for the command, at 20,000 messages. Keeping the first pass's pages when they fit
in an eighth of the heap changed four alternating runs of `inbox` (no class data archive) from 1.72, 1.26, 1.27 and 1.67 s to 1.06, 1.00, 0.89 and 1.28 s.
