# sheets-5: two nodes' captures, one at a time, double the connection that one of them ends with (wrong answer)

**Found by** a tester, as sheets-5.

**Showed.** One node's capture ended with a SYN that another node saw 0.3 ms later. Imported one at a time, the call counted twice. A gap in the fix of bounds-4.

**Cause.** `checkMixed` compared a flow with a mark only up to the mark's last instant, though each node dates a connection by its own event.

**Fix.** A capture whose flows' span overlaps a mark's is compared with it by whole windows.

Left: if that SYN is also the first flow of the other capture, the two look like a rotation, and it counts twice.

**Cost.** More captures of several nodes are refused unless they are in one command from the start. Once the first is in, a command with both is refused too, and says to leave out the events in its windows.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, 302 flows of 301 counted. After it, the second capture was refused. In one command on a new cluster, they gave 301.

**Test.** `TestACaptureIsRefusedIfAnotherNodesEndsWithItsConnection`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
