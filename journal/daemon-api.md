# The daemon's API and commands

**Problem.** A box must answer within 2 s of starting in a 64 MB heap, and commands must behave the same with and without a daemon.

**Server.** The JDK's `com.sun.net.httpserver` met both limits at the first attempt, so Javalin (Jetty and Kotlin) was not measured. Its `nodelay` property is set,
because it writes headers and body separately. Release 0.4.0 replaced it by Jetty ([CL9](bugs/CL9.md)).

**One code path.** `NodeApi` maps a route and JSON parameters to a JSON result. The server calls it on the event loop; a command that gets the directory's lock calls it
directly. `receive --wait` polls: a long request would hand messages to a client that had been killed.

**Start-up of a command,** as user CPU time on a loaded machine, three runs each:

| Variant | Seconds |
|---|---|
| picocli builds every subcommand; `--version` alone (one run) | 0.63 |
| The same, `send` up to opening the store | 0.73-0.80 |
| With a class-data archive | 0.54-0.60 |
| No archive, only the named subcommand built; a whole `send` | 0.42-0.47 (chosen) |

**What failed.**

- `HttpURLConnection` reused connections despite `Connection: close`, and a batch failed with "Connection reset". Keep-alive is now off in the client.
- An idempotency key alone returned the first ID for a different text, which lost that text silently. The key is now scoped by recipient and text.
- Captured packets separated two phones perfectly (Mann-Whitney z = 4.82, the maximum for 16 encounters each): one frame had 73 bytes for one and 76 for the other.
  Only phones without a position fix asked a box for its signed beacon. Now every phone asks, which costs a box one signature and one beacon per encounter.

**Send latency** is in `docs/api.md`. Two earlier runs, whose fsync was measured afterwards rather than alternately, had a p99 during encounters of 12.8 ms (load average 40,
fsync 7.2 ms) and 34.0 ms (load average 65, fsync 7.9 ms). Raising the priority changed little. `strace -c` over 1,000 sends on a full box counted 1,050 `fdatasync`,
50 `fsync` and 25 `unlink` calls, so compaction falls inside the 99th percentile. Compacting after the response rather than before the commit is untried.
