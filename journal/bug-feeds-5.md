# feeds-5: The probe misses outside UDP calls routed to a guest whose bridge has a NIC or a VXLAN port

- **Found by:** a tester (feeds-5).
- **Cause, by the tester's reading:** `datagrams.pass` takes the bridge, which is foreign, for the callee's link.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
