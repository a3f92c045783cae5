# screens-5: `whois` before retention said "never leased"

**Found by** a tester, as screens-5.

**Showed.** It added that a late lease might still change that.

**Cause.** The table can't tell a lease that has expired from none, and the API had no word for it.

**Fix.** The reason is `forgotten`, and nothing is said of late leases.

**Cost.** None.

**Test.** `TestNoAddressWasNeverLeasedBeforeRetention` in `internal/query`, which fails without the fix.
