# wharfs-4: a slice that was switched and put back in a stop kept its route through that time

**Found by** a tester, as wharfs-4.

**Showed.** The calls that the Service rejected on the way to another backend were final as the first one's outage.

**Cause.** Routes came from a slice's last version alone, and an equal route went on.

**Fix.** A Service's routes end at the last snapshot if it has since got an endpoint in a version that no snapshot shows, or in time that no watch had.

**Cost.** The Service has no route for that stop.

**Test.** `TestSliceThatIsSwitchedAndPutBackBetweenTwoSnapshotsHasNoRouteThen` in `agent/internal/kube`.
