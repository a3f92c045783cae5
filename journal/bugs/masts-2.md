# masts-2: a server is a failed possible caller of its departed client

**Found by** a tester, as masts-2. It is open, no fix was tried, and so nothing was paid for one.

**Showed.** A client on a bridge had an idle connection that was older than the probe, and went away. The server then closed it. It came with [the fix of hosts-2](hosts-2.md).

**Cause.** The server's unanswered ARP is the same as that of a first call to a dead neighbour, and the probe remembers no call between them.

**Rejected,** by reading. Witnessing only pairs with a remembered call would hide an outage that began before the probe, or a new caller's.

**Left to try.** Conntrack may still have the connection. ARP has no ports to look it up by, so that takes a dump of the table.

**Test.** Its script in `test/known`, which is expected to fail.
