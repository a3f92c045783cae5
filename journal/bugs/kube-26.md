# kube-26: a short cut from the API server lost pods

**Found by** a tester, as kube-26.

**Showed.** Of five jobs that came and went in cuts of 10 s, two had no lease.

**Cause.** The cut counted as a stalled watch, and a list has no deleted pods.

**Fix.** A list replaces the watch only after two watches that were opened, were behind and brought nothing.

**Cost.** None.

**Test.** `TestCutLosesNoPodThatTheWatchCanBring` in `agent/internal/kube`, which the code without the fix does not pass.
