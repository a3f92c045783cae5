# frames-10: In a conntrack zone, the probe fails a UDP stream once its Service's backend has changed

- **Found by:** a tester (frames-10).
- **Cause, by the tester's reading:** The gates are out of step, `crossed` finds no entry, and `hasLostItsEntry` is true only once.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
