# A probe that started at a node behind a firewall on its peer port was late, with no notice

**Found by** a test in the work that was set aside: generated histories of cuts, crashes, refusals and restores on simulated nodes.

**Showed.** The node refused its probes, and their windows closed without them.

**Cause.** Such a node is heard, so it is not silent. It hears nothing, so it reports no lag.

**Fix.** A node that a flow log's leader can reach by no way is absent, and holds windows as one beyond a partition does. A detour that works is a way.

**Cost.** Such a cut stops finality for up to `outage-pause`.

**Test.** `TestNoProbeThatFaultsKeepOutIsLateWithoutANotice` in `test/finality`.
