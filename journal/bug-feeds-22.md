# feeds-22: A 3 s stall of the spool's disk makes the probe lose datagrams, with a notice

- **Found by:** a tester (feeds-22).
- **Cause, by the tester's reading:** The client holds `mu` while it syncs a batch, which stops the loop that reads packets.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
