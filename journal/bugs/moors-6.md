# moors-6: a slice that was rolled and emptied in a stop lost its route for the whole outage

**Found by** a tester, as moors-6.

**Showed.** It had only ever listed one service's pods, and that service's answer lacked the outage. It was in no release.

**Cause.** [wharfs-4](wharfs-4.md)'s fix ended the route on record, and an empty slice gives no other.

**Fix.** The route begins again if all the endpoints that no snapshot showed were pods of the one service on record.

**Cost.** A pass over the holders in a round that has such endpoints.

**Test.** `TestSliceThatIsEmptiedBetweenTwoSnapshotsKeepsTheRouteOfItsOnlyService` in `agent/internal/kube`.
