# packets-4: with an asymmetric return path, good calls doubled and half were failed

**Found by** a tester, as packets-4.

**Showed.** 20 good calls were final as 40, with 20 failed.

**Cause.** The router saw each SYN and no SYN-ACK, and so reported a failure.

**Fix.** A set in the kernel has the SYNs for which no SYN-ACK has passed. The opener's first ACK on such a connection is copied, and stands for the SYN-ACK.

**Cost.** A set lookup for each TCP packet, and an entry for each handshake, not measured. DNS has no ACK, so a query whose answer returns another way is still reported as failed by the router, with a notice.

**Test.** `TestCallWhoseAnswerGoesBackAnotherWayHasNotFailed` in `agent/internal/probe`.

**Still open.** `test/known/packets/packets-4-dns-returns-another-way.py` shows the DNS case. The router sees the same packets as when the query is lost on its last link. Leaving unanswered queries to the callee's probe would hide that failure, which is worse. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
