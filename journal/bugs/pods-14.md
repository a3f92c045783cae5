# pods-14: a pod that was orphaned before it had an address was renamed

**Found by** a tester, as pods-14.

**Showed.** A StatefulSet was deleted with `--cascade=orphan` while `db-0` was pending. The pod's calls were final under `db-0`.

**Cause.** Owners were on record only in tenancies.

**Fix.** The owner of a pod that has no address is saved too, in a record of its own, since thousands may be pending.

**Cost.** A record for each pending or host-network pod.

**Test.** `TestPodThatIsOrphanedBeforeItHasAnAddressKeepsItsName` in `agent/internal/kube`.
