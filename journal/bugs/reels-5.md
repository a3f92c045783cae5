# reels-5: a dropped FIN or reset made a good flow

**Found by** a tester of the fix of [nets-1](nets-1.md).

**Showed.** A client that was cut off closed its idle connections, which made 40 good flows.

**Cause.** The flags were read before the verdict.

**Fix.** They are judged as other segments are.

**Cost.** That of nets-1.

**Test.** `TestDroppedTrafficAndLoneResetsAreNoGoodCalls` in `internal/tools/records`.
