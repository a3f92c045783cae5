# feeds-4: The probe misses the last calls of the last container on a bridge

- **Found by:** a tester (feeds-4).
- **Cause, by the tester's reading:** The call is judged when the bridge has no ports, and is left to another probe.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
