# crates-7: requests that were dropped behind a Service were good calls, if the drops had no direction

**Found by** a tester of [the fix of wharfs-12](wharfs-12.md), as crates-7.

**Showed.** In a capture that lacked the handshakes, the Service's side of dropped requests made good flows.

**Cause.** Most drops have no `is_reply`, and a connection with no direction is not folded.

**Fix.** A TCP connection of which no event gives the direction takes that of a call to a Service which leads to it.

**Cost.** A pass over the connections.

**Test.** `TestADropWithNoDirectionTakesThatOfItsServicesSide` in `internal/tools/records`, which fails without the fix.
