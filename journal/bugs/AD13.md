# A command with a wrong date ended a revocation's overlap at once

- **Found by:** the tester of the operator's tools
- **Symptom:** `network revoke` with a date years behind signed a switch in the past. Any update with a date beyond a pending switch dropped the current generation.
- **Cause:** The directory took the node's wall clock unchecked, and dropped generations by it.
- **Fix:** No update is signed while the node's clock is untrusted. An update keeps the replaced generation until the node's confirmed time, which `GET /v1/network` now returns, has reached the switch.
- **Cost:** On a computer that is often off, the file keeps its size of an overlap until the node has had 72 h of uptime after the switch, and a rotation meanwhile gives it three generations.
- **Test:** `RevocationTest.updateIsRefusedWhile…`, `RevocationTest.updateWithADateBeyond…`
- **Rejected:** Asking for confirmation: it would stop the first unattended update after every switch. Never dropping a generation: it doubles the file for good.
