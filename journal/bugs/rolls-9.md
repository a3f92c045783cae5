# rolls-9: removing a leaked token first put a probe's kept flows in no total

**Found by** a tester, as rolls-9.

**Showed.** The runbook said only that refused probes keep their flows. With `silence` at 40 s, a probe that got its new token a minute after another had its ten calls listed as late, with `sources_silent`.

**Cause.** A 401 is no outage, so it counts as the source's silence.

**Verdict.** The runbook was wrong, and the nodes are right. They can't know whose a refused request is, and if it held windows, anybody without a token could stop finality. Nothing had been acknowledged, and the flows are kept and marked.

**Fix.** The runbook says that such flows come late, and to raise `silence` first.

**Cost.** None.

**Test.** None, since no code changed.
