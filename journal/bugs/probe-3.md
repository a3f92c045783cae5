# probe-3: a call ended at the machine if a SYN was lost, or sweeps differed

**Found by** a tester, as probe-3.

**Showed.** With 1.4 s of loss, or a refused second SYN, all 10 calls were final on the machine. With `--sweep 30s` there, 3 of a connection's 5 flows were.

**Cause.** No forward near a call's time was taken to prove that it was direct, and near was judged by the caller's own sweep.

**Fix.** A SYN keeps its sequence number when it is sent again. The port's machine states its sweep, and a connection that it never sampled goes where its handshake went. A call with no match, on a socket that was forwarded then, gets a notice.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestResentSYNIsFollowed`, `TestBusyConnectionIsFollowedWhateverTheOtherSweep` and `TestCallThatTheOtherProbeDidNotSeeEndsAtTheMachine` in `agent/internal/probe`.
