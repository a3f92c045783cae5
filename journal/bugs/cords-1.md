# cords-1: closing an idle connection was a failed call in a capture

**Found by** a tester, as cords-1. The fix of [twins-2](twins-2.md) caused it.

**Showed.** A server closed idle connections, and its kernel reset its callers' later FINs. Every request was answered, and 42 of 87 flows failed.

**Cause.** Any window in which the callee only reset was failed, and FIN was not read.

**Fix.** Once either end has sent a FIN, such a window makes no flow. A handshake, or a later window with traffic from both ends, shows that the connection is open again.

**Cost.** A request into a connection that a dying server has closed is not failed. The caller's refused handshake after it is. A capture that begins after the server's FIN still fails a caller that sends data and no FIN.

**Test.** `TestAResetOfAConnectionThatWasClosedFailsNothing` in `internal/tools/records`.
