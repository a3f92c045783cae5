# waits-1: probes' descriptions used up the reserve of full disks

**Found by** a tester, as waits-1.

**Showed.** While full disks waited for a lease source, 100 probes went on describing their machines, and each description took room for good.

**Cause.** Descriptions go into the flow logs, which keep every entry until their flows settle. Only batches were refused.

**Fix.** Descriptions are refused too while the cluster starves.

**Cost.** A probe whose machine changes meanwhile gets no answers until there is room, and asks again.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` in `internal/node`, which now has such a probe.
