# spars-1: drained nodes keep Go clients from a restored cluster

**Found by** a tester, as spars-1. The fix of [quays-1](quays-1.md) caused it.

**Showed.** A cluster was restored at the same addresses, while four drained nodes of the old one still ran. Probes and a `LeaseSource` were still away after 100 s, in both runs. With those nodes stopped, they returned within 5 s.

**Cause.** By reading, drained nodes report stale leaders, so `client/router.go` takes the old cluster to be at work.

**Fix.** None. There was no time for an attempt. The fix of quays-1 stays, since that bug lost data.

**Cost.** None.

**Test.** None yet.
