# darns-8: a slice that was rolled and emptied in a stop lost its route if the address was reused

**Found by** a tester, as darns-8.

**Showed.** As [moors-6](moors-6.md). It was in no release.

**Cause.** An address with pods of two services had no known service.

**Fix.** The pod that the slice names decides.

**Cost.** None. A slice that names no pod still loses its route then.

**Test.** `TestUnseenEndpointIsThePodsThatItNames` in `agent/internal/kube`.
