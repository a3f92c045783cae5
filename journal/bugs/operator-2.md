# operator-2: after a restore, a route that had been replaced took its successor away

**Found by** a tester, as operator-2.

**Showed.** An imported route had been ended by a static file's claim. After a restore the port was unresolved for good.

**Cause.** Whether a route still stands was told from later events alone, so the dead one counted as unvouched and got a rival.

**Fix.** A plain route also ends where a claim with a later `since` displaces it.

**Cost.** None.

**Test.** `TestARouteThatAClaimHadReplacedStaysReplacedAfterARestore` in `internal/leases/control`.
