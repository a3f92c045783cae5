# record2-9: a lease source asks for the other nodes only once, so it can't fail over

**Found by** a tester, as record2-9.

**Showed.** With its one node dead, it stood still beside two healthy ones, and nothing settled.

**Cause.** One try for the routing counted as done even if it failed, and only a failure brought another.

**Fix.** A client asks until it has been told. One that makes requests asks again every 10 s. Once a minute was tried first, and missed two nodes that were replaced just before the third died.

**Cost.** One more request every 10 s for each lease source.

**Test.** `TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway`.
