# feeds-5: The probe misses outside UDP calls routed to a guest whose bridge has a NIC or a VXLAN port

- **Found by:** a tester (feeds-5).
- **Cause, by the tester's reading:** `datagrams.pass` takes the bridge, which is foreign, for the callee's link.
- **Fix:** For an outsider's call that was routed to a foreign bridge, the probe finds the callee's hardware address in the neighbour table, and its port in the bridge's. If it can't, and has itself stated the callee, it gives a notice. Otherwise the audit checks the call, as before.
- **Cost:** A host with such calls reads both tables once a second, or up to ten times while a new callee is unknown.
- **Test:** `TestOutsidersDatagramsThatAreRoutedToABridgeWithACardGoByTheirPort` in `agent/internal/probe`.
