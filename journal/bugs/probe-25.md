# probe-25: a healthy fleet said that flows were lost

**Found by** a tester, as probe-25.

**Showed.** Outside calls through a probed router, to a pod whose range had never called out, got `flows_lost` and `probe_blind`.

**Cause.** The router leaves such a call to the callee's probe and checks that there is one, but a probe stated a guests' range only when it called out.

**Fix.** It also states the range when it reports an outside call that was dialled to a guest.

**Cost.** None.

**Test.** The case "an outsider's" of `TestWhoReportsACall` in `agent/internal/probe`, which now expects the statement.
