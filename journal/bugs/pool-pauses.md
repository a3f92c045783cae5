# pool-pauses: a healthy pool's pause paged for its backend

**Found by** a test with random histories on the real programs, as pool-pauses. It was in no release.

**Showed.** 80 healthy gateways and proxies had a caller each, with a call every 1 to 40 s on average. They opened a connection for 10% to 100% of the calls, at random. Of 8,080 answers about 50 minutes, 62 had a caller under `unrelayed`. Four services had that for five answers in a row, 30 s apart, which is enough to page.

**Cause.** A relay that had flows in half of the windows with calls was taken for stopped after five without. Chance gives that once in 32 times.

**Fix.** If a relay had under nine tenths as many flows as its calls, its silence must be one that chance gives under once in 100,000 times, by Fisher's test on the windows. That does not apply if its last flows failed, or the service has no address or is unready. None of those 8,080 answers now has a caller hit.

**Cost.** A pool that stops with no such sign pages later, and has no warning until then. Of 40 that stopped, 25 were found within 20 minutes, against 26 before. Twelve of those took longer, by 30 s to 10.5 minutes. The worst had a call every 20 s, and a relay for three in ten.

**Test.** `TestGeneratedPoolsHitNobodyInTheirPausesAndAllOnceTheyHaveStopped` in `internal/query`, in which all 20 seeds fail without the fix.
