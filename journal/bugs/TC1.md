# TC1: a moved hub never got the file with its new port

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** A phone passed the file to a gateway, which then had no connection. Nothing crossed until the file was installed on the hub.

**Cause.** The gateway closed the connection to the old address in the poll that saw the file, before the hub could request it.

**Fix.** `HubAddresses` keeps the previous address of a listed hub until the new one answers. Keeping only the open connection would fail for a gateway that is offline when the file arrives.

**Cost.** A second dialer during a move. The previous address is only in memory, so a gateway that restarts first cannot pass the file on.

**Test.** `HubAddressesTest`.
