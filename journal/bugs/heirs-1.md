# heirs-1: after a restore, a range got the tenants of an outage that the source had not watched

**Found by** a tester, as heirs-1, in the fix of [shifts-1](shifts-1.md). It was in no release.

**Showed.** The map and the Kubernetes source were down together. A pod of that time had 12 of 12 calls final under a range's name.

**Cause.** `forgotten` narrowed the doubt unless the same request had `unwatched`. The source ends its listing before its first snapshot, and says that later.

**Fix.** While a restore's time is open, whatever a source says that it did not watch is lost.

**Cost.** None over the doubt that a restore had before.

**Test.** `TestARestoreLosesTheTimeThatASourceLaterSaysItDidNotWatch` in `internal/leases/control`.
