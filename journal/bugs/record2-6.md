# record2-6: while a member is stopped, a restart makes a dead probe hold finality for an hour

**Found by** a tester, as record2-6.

**Showed.** It was not passed over after `silence`.

**Cause.** When a node had gone was only in a leader's memory, so each new leader took it for having just gone.

**Fix.** A new leader goes by the roster's `SilentSince`.

**Cost.** None.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.
