# feeds-22: A 3 s stall of the spool's disk makes the probe lose datagrams, with a notice

- **Found by:** a tester (feeds-22).
- **Cause, by the tester's reading:** The client holds `mu` while it syncs a batch, which stops the loop that reads packets.
- **Fix:** A timed cut takes the open flows, and spools them under a lock of its own. `Advance`, and an `Add` that fills no batch, do not wait for it.
- **Not fixed:** An `Add` that fills a batch of 10,000 flows still waits for the disk, so a busy probe can still lose datagrams, with a notice.
- **Cost:** A second buffer of open flows.
- **Test:** `TestProbeTakesFlowsWhileItsDiskStalls` in `client`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
