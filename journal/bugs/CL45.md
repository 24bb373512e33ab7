# CL45: an installation costs the node's other dialers 10 s (open)

- **Found by:** a lead of an independent test of updates, by a model.
- **Symptom:** A node that installs a network file closes all its links. Over UDP, a dialer that did not send the file notices only at its timeout.
- **Cause:** UDP links have no frame for a close, and [CL37](CL37.md) shortens only the sender's timeout.
- **Fix:** None was built. A close frame would show a relay when a phone's other link has brought a file, which the relay link's invariant forbids, so it could not cover a relay link.
  Installing only when no link is open would let a crowd delay a revocation.
- **Cost:** As for any broken link, once for each update. No copy is lost.
- **Test:** `OperatedNetworkTest.otherDialerSoonDetectsThatAnInstallationHasClosedItsLink`, which is expected to fail.
