# tapes-2: a listing left a previous tenant final

**Found by** a tester, as tapes-2. It came with the fix of [relists-3](relists-3.md), and was in no release.

**Showed.** The next tenant's acquire overtook a release and a whole lease, which were then lost in a crash or at another cluster. The first tenant got the lost one's calls.

**Cause.** A listing spared a lease that a later acquire had ended, though that came after the source's progress.

**Fix.** It does so only if both came in a backlog after the gap, or if the sender has lost nothing. So for routes. A history with that lost tenant and one without send the same requests, so the time goes to nobody, and [to no range](listings-1.md).

**Cost.** A sender with no releases loses the owners of the leases that ended between its progress and its crash.

**Test.** `TestAnAcquireFromAfterTheProgressVouchesForNoEarlierTenant`, `TestARouteFromAfterTheProgressVouchesForNoEarlierOne` and `TestABacklogFromAnotherClusterVouchesOnlyForItsOwnTenants` in `internal/leases/control`.
