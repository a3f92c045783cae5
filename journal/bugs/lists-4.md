# lists-4: after a restore, a delayed request revived or ended a source

**Found by** a tester, as lists-4.

**Showed.** A source with no `run` had ended at the backup. A delayed heartbeat made it stale, so that nothing settled, and a delayed `last` ended its next run.

**Cause.** Any request made such a source stale, which wiped its statements, and none was kept while it was stale.

**Fix.** Its requests are heard as if there had been no restore, on a record that is kept aside. It is stale only while it would be awaited by that record. The listing gets a `restored_at` of its own, or the end of one that was not followed would pass for an empty one. Reading also showed that a source that left without listing lost the routes that 0.4.0 had stored for its gateways; they now stay.

**Cost.** A request with no time at all still asks an ended source to list, since a listing may begin with one. A sender must take `restored_at` from an answer that has `must_list`.

**Test.** `TestDelayedRequestsNeitherReviveNorEndASourceThatHasYetToList` in `internal/leases/control`.
