# buoys-10: untracked gossip to a dead peer showed no failure if that peer had spoken first

**Found by** a tester, as buoys-10.

**Showed.** It took a probe that was 10 minutes old, and came with [the second fix of untracked-udp](untracked-udp.md).

**Cause.** The second speaker was taken for one that may be replying, whose failures are not witnessed.

**Fix.** That of [buoys-1](buoys-1.md).

**Cost.** None more.

**Test.** `TestEitherOfTwoUntrackedPeersMayBeTheCaller`, which failed before. The tester's run of 11 minutes was not repeated.
