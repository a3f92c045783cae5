# feeds-6: A default route through one container hides the containers on its bridge from the probe

- **Found by:** a tester (feeds-6).
- **Cause, by the tester's reading:** `addRoute` sets `uplink` for routes of every table, and for a bare veth.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
