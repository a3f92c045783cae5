# record2-3: while a drained node's machine is off, each new leader stops finality for 5 minutes

**Found by** a tester, as record2-3.

**Showed.** `final_before` was up to 318 s old.

**Cause.** When a node had gone was only in a leader's memory, so each new leader took it for having just gone.

**Fix.** A new leader goes by the roster's `SilentSince`. Status still does not name this hold.

**Cost.** None.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.
