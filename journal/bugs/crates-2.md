# crates-2: a FIN of an hour before hid new connections' failures

**Found by** a tester of [the fix of laps-6](laps-6.md), as crates-2. That fix caused it.

**Showed.** 15 of 40 failed calls were missing, since their ports had been used and closed in an earlier capture.

**Cause.** A FIN was passed on across time that no capture had, in which the port could be opened again unseen.

**Fix.** It is forgotten at any window that lies between two captures.

**Cost.** After such a window, a reset of a connection that was indeed closed fails it. Those two histories give the same captures.

**Test.** `TestAFINSaysNothingAcrossTimeThatNoCaptureHas` in `internal/tools/records`, which fails without the fix.
