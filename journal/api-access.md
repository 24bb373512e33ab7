# Tokens and overload of the API

## Problem

Release 0.1.0 had one permanent token, which also exported every key. The documents gave it to Prometheus, and the page sent it every 2 s
to its old port, whoever had bound that since. The port changed at each start. With a 64 MB heap, four concurrent 500 KB bodies of nested
arrays ended the daemon, and 24 clients without a token that never read held all of its threads.

## The page's login

| Option | Result |
|---|---|
| A permanent token with fewer rights | The next owner of the port still gets it, and can read every message later |
| A token for each run, in the URL | Safe, but the page needs a new URL after each restart |
| A cookie | Cookies ignore the port, so every other loopback server gets it |
| A secret host name under `.localhost` | The `Host` header shows it to the next owner of the port |
| **A key that never leaves the page, a proof from the server, and a token for each run** | Chosen |

Everything derives from `api-token` by HMAC: the metrics token, the page's key and the sequence of ports to try. So no state is written,
a full disk changes nothing, and deleting `api-token` revokes all. The key depends on the port, because a process on the old port could
otherwise forward the challenge to a daemon that had moved to another.

What remains: if the user *reloads* the page while another process has the port, that process's script runs at the page's origin. It cannot
export the key, but can use it for as long as it stays loaded. No design that survives a reload over plain HTTP avoids that.

A backup with a passphrase of the caller's choice would give the page's token every key. So the host saves the file, and returns only its path.

## Stalled clients

The JDK's server blocks one thread for each exchange. Its `maxRspTime` would also end event streams and long backups, and more threads only
raise the number of clients needed. A non-blocking server (Jetty, Netty) adds several megabytes to the relay's package. Chosen: while exchanges
are queued, interrupt those whose client has made no progress for 1 s. A slow reader is left alone as long as a thread is free. With that
timeout disabled, `ApiOverloadTest` fails by its socket timeout.

That did not hold against hundreds of connections, so release 0.4.0 uses Jetty ([CL9](bugs/CL9.md)). The timeout remains for clients with a token.

## Large bodies

A limit on bytes does not bound a JSON tree: `[],` takes 3 bytes on the wire, and tens of bytes in memory. The parser now stops at 8,192 tokens
or 8 levels; the largest valid request, a list of 4,000 members, has about 4,010 tokens. Bodies are read concurrently, but parsed one at
a time. 40 concurrent 500 KB bodies of four shapes leave a 64 MB daemon serving.
