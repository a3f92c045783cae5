# backup-9: whois was sure of the time that a restore lost

**Found by** a tester, as backup-9.

**Showed.** For a lease that was lost with the old cluster, `whois` said "never leased" and "settled", with no warning.

**Cause.** It passed on only two kinds of notice.

**Fix.** It passes on `restored` too, as edges do. The lease itself can't be known.

**Cost.** None.

**Test.** `TestWhoisWarnsOfTheTimeThatARestoreLost` in `internal/query`.
