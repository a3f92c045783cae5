# pods-12: a watch that caught up dropped addresses, and a wider range got them

**Found by** a tester, as pods-12.

**Showed.** While the source was cut off, a pod moved, a job's last status lost its address, a node came and went, and an endpoint moved and returned. All 32 calls from those addresses went to a range.

**Cause.** A snapshot had only each object's last version, and no deleted node, Service or slice.

**Fix.** A watch keeps each version that no snapshot has had, if the next lacks one of its addresses. The ledger replays a pod's, so its dated runs get their owner. Any other's addresses are possible for the gap. Services and slices catch up from a cursor after a restart.

A random play showed a wrong owner nearby: a pod was relabelled and then moved in a gap, and its old name kept the whole run. A pod that leaves an address now gives up the time in which it may have been edited, as one that stays does.

**Cost.** Up to 200,000 such versions of a kind wait for a snapshot.

**Test.** `TestAddressThatOnlyASkippedVersionHadGoesToNoRange` and `TestPodThatWasRelabelledAndMovedBetweenSnapshotsKeepsNoneOfThatTime` in `agent/internal/kube`.
The random pods of `TestRandomPodsThatGoUnreportedGetNoWrongOwner` now also check that no address that a watch has brought is left to a range. Release 0.5.0 fails that in 14 of seeds 400 to 459. One still failed after the fix: a pod that was first seen with an undated end was not possible after its last exit.
