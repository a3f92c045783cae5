# record2-7: links that dropped only large packets stopped all answers and finality

**Found by** a tester, as record2-7.

**Showed.** Packets of over 1,400 bytes between one node and its peers were dropped, under a light load. Every node's answers stood still until the fault ended, and status named no node.

**Cause.** Heartbeats have a connection of their own, and are small. So the node seemed well, and kept leads in which no entry could reach a quorum.

**Fix.** A connection that TCP backs off on, while a new one can be made, was already replaced. Now that also puts 9,600 bytes of filler before the next control frame to that peer. On such a path the control connection then sticks too, and so does each that replaces it. The link is down as a whole, and the rules for a broken link or a cut-off node apply.

Having the leader step aside was rejected. The node would get its leads back whenever a group was idle, its large calls would still hang, and status would still name nobody.

**Cost.** Nothing on a sound link. On a lossy one, 9,600 bytes each time that a connection is replaced. The peer protocol has a new frame, within version 5. Only Linux tells that TCP is backing off.

**Test.** `TestAPathThatDropsLargePacketsCarriesNoHeartbeatsUntilItIsMended` in `internal/cluster/mesh`. Without the fix the heartbeats never stop.
