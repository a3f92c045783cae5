# core-4: a gateway that failed on another port was listed at a node port

**Found by** a tester, as core-4.

**Showed.** A relay to port 30090 was a `front` row of the service on 30080.

**Cause.** Relays were not sampled, and so were kept.

**Fix.** They are sampled as edges are.

**Cost.** None.

**Test.** `TestTheVictimsAtANodePortAreThoseThatFailedOnIt` in `test/e2e`, which fails without the fix.
