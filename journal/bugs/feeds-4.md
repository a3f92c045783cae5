# feeds-4: The probe misses the last calls of the last container on a bridge

- **Found by:** a tester (feeds-4).
- **Cause, by the tester's reading:** The call is judged when the bridge has no ports, and is left to another probe.
- **Fix:** A bridge with no ports and no gateway stays what it was at the last reading. One that has never had a port is not foreign.
- **Cost:** None.
- **Test:** `TestLastContainerOnABridgeKeepsItsLastCalls` and `TestBridgeThatLosesItsCardStaysForeign` in `agent/internal/probe`.
