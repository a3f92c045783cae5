# pods-known-2: a stale EndpointSlice led to the next tenant of its address

**Found by** a reading, and shown by a tester as pods-known-2.

**Showed.** A hand-written slice still listed an address that had gone to cart's pod. Calls that were rejected at its Service were listed as failing calls to cart.

**Cause.** A Service with no selector led to whoever held its endpoint's address.

**Fix.** An entry that is older than the pod, and does not name it, can't be meant for it. The Service then gets only the route that warns of `counted_elsewhere`. This came from the work that was set aside, which still failed the tester's script: an entry of the pod's own second must count as older.

**Cost.** A slice that is written before, or together with, a pod with a fixed address must name it in `targetRef`, for its rejected calls to be listed there.

**Test.** `TestSliceThatIsOlderThanThePodAtItsAddressDoesNotLeadToIt` in `agent/internal/kube`.
