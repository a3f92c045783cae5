# upgrade-2: nodes that came back at new addresses never found each other

**Found by** two testers, as upgrade-2 and storage-9.

**Showed.** After a stop of all nodes, two started on other ports. Each waited for the other, though `--peers` named both.

**Cause.** A member used only the addresses in its view, and a new one reaches the roster only once that runs.

**Fix.** A node that has had no roster leader for 2 s also greets the addresses in `--peers`. The answers' frames show who is where.

**Cost.** Nodes pass no addresses on, so `--peers` must name those that moved.

**Test.** `TestNodesThatAllMovedFindEachOtherThroughTheirPeers` in `internal/cluster/replica`. Without the fix, writes are refused.
