# packets-1: calls that a firewall reset beyond a probed router vanished

**Found by** a tester, as packets-1.

**Showed.** Five refused calls of a caller with no probe gave an empty final window, with no notice.

**Cause.** The router took any reset for the callee's, and left the call to a probe that had never seen it.

**Fix.** A reset counts as the callee's only if the routes put the callee on one of the machine's Ethernet links. Otherwise the router reports the call, with `probe_blind`. Doubting every reset was rejected: each refusal behind a plain gateway would count twice.

**Cost.** A call that the callee itself refuses beyond a second router counts twice, with the notice. A bridging firewall that forges resets on the callee's own link still can't be told from the callee.

**Test.** `TestResetFromBeyondAnotherRouterHidesNoFailure` in `agent/internal/probe`.

**Still open.** The scene `reset-on-the-way` of `test/known/lanes/limits.py` shows such a firewall, whose caller is now a failed possible one. Its reset has the callee's addresses, so the router has no fact that tells the two apart. Only the callee's probe knows that it saw nothing, and probes do not compare outsiders' calls. A notice for each reset would mark every refusal behind a gateway. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
