# hosts-10: after a port scan, calls to a published port ended at its machine

**Found by** a tester, as hosts-10.

**Showed.** A minute after a scan of all ports, 50 calls were final at the machine, with no notice.

**Cause.** The scan filled the table of sockets, so new calls neither waited nor were checked. And with over 4,096 ports no query covered them all, so nothing was ever forgotten.

**Fix.** A call that must wait always gets its socket. A crowded table forgets the sockets that have nothing to check. Ports are asked about in turn, until each has been since the fleet's published ports last changed.

**Cost.** After a scan, the first call to each socket waits again.

**Test.** `TestCallIsFollowedAfterAScanOfAllPorts`.
