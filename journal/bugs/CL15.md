# CL15: a second address on an interface cuts a node off

**Found by:** an independent test of the clients and connectors, by a model.

**Symptom:** After `wlan0` also got a link-local address, the node met nobody.

**Cause:** `--interface` took the first address that Java listed, which was the newest. So did the substitute for an absent `--listen` address.

**Fix:** `--interface` listens in each subnet of the interface, and keeps the address in use. A substitute is routable if possible, and then stays.
Only preferring a routable address would have failed for an administrator's alias in another subnet.

**Cost:** One set of sockets and beacons for each subnet.

**Test:** `AddressSelectorTest.addedAddressDoesNotReplaceTheOneInUse`, `namedInterfacesGiveOneIpv4AddressForEachSubnet` and
`substituteIsRoutableIfPossibleAndStays`.
