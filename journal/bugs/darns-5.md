# darns-5: a slice over two services that was drained within one snapshot lost both routes

**Found by** a tester, as darns-5.

**Showed.** Neither service's answer had the outage. It was in no release.

**Cause.** [slices-2](slices-2.md)'s fix ended the whole record when any endpoint went.

**Fix.** It ends only the routes to services that the slice's last endpoints were not of.

**Cost.** All stay if one of those endpoints is no known pod.

**Test.** `TestSliceThatIsDrainedBetweenTwoSnapshotsKeepsTheRoutesOfItsLastEndpoints` in `agent/internal/kube`.
