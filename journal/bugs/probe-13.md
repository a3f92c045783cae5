# probe-13: a route through one container hid the calls of all on its bridge

**Found by** a tester, as probe-13.

**Showed.** After `ip route add ... via` a container, 20 calls of its neighbour had no edge and no notice.

**Cause.** Any route with a gateway made the whole bridge a way to other machines, so the probe left its own containers' calls to their probe, which was itself.

**Fix.** A bridge that has only veths, and no default route, stays the containers'. If it has such a route, only the addresses outside the containers' ranges are other machines'.

**Cost.** None.

**Test.** `TestRouteThroughOneContainerHidesNoOthersCalls`.
