# The bridge

Reports reached no other system. RapidPro, the Community Health Toolkit and DHIS2 all talk to an SMS gateway over HTTP, so the bridge imitates one.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does it run? | Its own process, as a client of the API | In the daemon: a second listener and outgoing TLS on every relay box, and a changed URL would restart the node |
| Where do received messages wait? | In the inbox, behind a named cursor | A spool would put plaintext outside the encrypted store, and add a second place to lose it |
| A send while the daemon is down | The bridge opens the store, as any command does | 503: RapidPro gives up after three tries in 15 minutes. A spool: as above |
| One message that the far end rejects | The cursor passes it; a file keeps its number, and it stays unread | Blocking: one bad text would hold back an alarm. Skipping: RapidPro also answers 400 for a wrong channel, which would drop everything. A second cursor that pins it: a full inbox could then erase nothing later, and a large office fills in a day and a half |
| Adapters | One template for the request, and one `/send` | A class for each system. Both recipes are nine lines of TOML |
| Pending reports | One file for each, polled by ID, with a pause of four times the pass | Paging the outbox is faster for 40,000, but needs a second index. Deliveries take hours, so minutes do not matter |
| An address | An ID | The name: a renaming would split a RapidPro contact, and a reused name would answer the wrong worker |

## What the sources and the real Kannel showed

- RapidPro's courier takes no external ID on this channel, and **drops a text that repeats the sender's last one within 2 to 4 s** (`seen-msgs` in its backend). A backlog with "yes", "yes" would lose the second, so equal texts are 5 s apart.
- Courier cuts a text at `max_length` and gives each part the same `id`. The node's idempotency key includes the text, so parts survive, but two equal parts would not: the recipe sets 6400.
- Wrong guess: Kannel 1.4.5 documents `generic-param-foreign-id`, but `%F` stays empty for a received message. The account field carries the ID.
- Wrong guess: `generic-status-error = 503`. Kannel then answers a report that nobody asked for with 503, which stopped all later reports. The recipe keeps 202 and checks the text.
- Kannel's default success text is `Sent`, not the guide's `Sent.`. The first tests passed although every message counted as rejected, so they now check the read marks.
- That check then stalled after a kill. The cursor moved before the read mark, so a kill between them left a message unread, and pinned, until its retention ended. The mark now comes first.
- Kannel's `bearerbox` can panic (`conn_unregister: Assertion 'conn != NULL' failed`) when the bridge is killed during a request. That failed one test run. The test now restarts a crashed Kannel, as Debian's service does, and keeps its assertions; six runs with a forced crash after each kill passed.
- The committed outages last seconds. In one separate run against the RapidPro mock, both nodes' time was advanced by 25 h with `clock set` during an outage, and the bridge and the office were killed: all 60 messages arrived once and in order, as did a pending delivery report. The bridge's own clock was not advanced.
- Kannel's HTTP centre has no setting for its interface, so the tests run in a network namespace.

## Speed

One run on a heavily overloaded machine (load 100 on 32 cores), with the tests' small heaps and first-tier compiler: 41 messages a second from a backlog of 5,000, and 36 a second to `/send` from one client.
That is 3 million a day, where the whole network sends 1.5 million, so each message keeps its own commits, and a kill repeats only one.

## Not done

No real RapidPro, CHT or DHIS2 was run. An outage of a day was not waited for: the retry has no count and no deadline, and the tests' outages last seconds.
