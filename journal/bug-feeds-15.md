# feeds-15: `Probe.Close` leaves the source holding finality after an unreadable spool file or a flow from the future

- **Found by:** a tester (feeds-15).
- **Cause, by the tester's reading:** No empty batch is sent for those, and `last` waits for the missing `seq`.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
