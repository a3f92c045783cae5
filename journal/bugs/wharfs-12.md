# wharfs-12: requests that were dropped at a next tenant were good calls to their Service

**Found by** a tester, as wharfs-12.

**Showed.** Ten connections went through a Service to a pod that died. Their requests were dropped at its address's next tenant, and made 40 good flows.

**Cause.** The backend's side lost those windows as strays. The Service's side names no pod and has no drop, so it stayed, with nothing to be folded into.

**Fix.** A window goes from the Service's side too, if that would have been folded into the stray, and has no handshake or two-way traffic.

**Cost.** A pass over the connections of a capture.

**Test.** `TestAStrayIsNoCallOnEitherSideOfAService` in `internal/tools/records`, which fails without the fix.
