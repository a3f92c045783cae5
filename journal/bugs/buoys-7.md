# buoys-7: a connection that was older than conntrack lost its caller

**Found by** a tester, as buoys-7.

**Showed.** A client on a port under 32768 called port 50051 of a machine in `--probed` with no probe. Only the reverse was listed, with `flows_lost`.

**Cause.** [An attempt at reels-8](reels-8.md) left the client to a probe that was not there.

**Fix.** That attempt is reverted, since a hidden caller is worse than a needless row.

**Cost.** reels-8 is open again.

**Test.** `TestClientOnTheLowerPortOfAConnectionJoinedMidwayStaysAPossibleCaller`, which fails with that attempt's rule.
