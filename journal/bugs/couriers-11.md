# couriers-11: an unanswered connection through a published port was charged to the machine

**Found by** a tester, as couriers-11.

**Showed.** The caller was a failed possible caller of the machine, and the container's answer had nothing.

**Cause.** A stall had the socket that was dialled, and did not pass the follower.

**Fix.** Each connection keeps where its last followed call led, and its stall goes there. One none of whose calls was followed still ends at the machine, as those calls do.

**Test.** `TestStallGoesWhereItsConnectionsPublishedPortLed` in `agent/internal/probe`.
