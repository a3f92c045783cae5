# core-10: a real caller stayed labelled a ghost after the late lease

**Found by** a tester, as core-10.

**Showed.** A pair had ghost flows from an old address and 40 real ones from a new pod. Half a minute after both leases it was still `likely: ghost`, and the ranking left it out.

**Cause.** The judge kept its count of the flows that a suspect explained, though the correction had moved them. That count then covered the real flows that moved in.

**Fix.** About once a second the judge looks up each suspect's lease. If the address now has another owner, the pairs that it last explained lose their count.

At first a pair knew only its last suspect, so with several the count stood until that one's lease came. It now also keeps one of 64 bits for each earlier suspect. It loses its count when a suspect with such a bit moves, if that was its caller's or its first callee's. A shared bit can only take a label away.

**Cost.** A lookup for each suspect, and a pass over the pairs, each second of a redeploy. A true ghost with several suspects loses its label until the others earn it again. In the gateway's redeploy at 500,000 flows a second, 88.9% of the ghosts were labelled, against 95.1% before. A run on overloaded cores had 40.5%.

The bits make a pair 40 bytes, from 32, and the largest table 160 MB. In single runs side by side, at scale 0.03, 150,000 flows a second and seed 7, they took the labelled ghosts from 83.1% to 76.9% in `gateway`, and from 75.3% to 71.1% in `new-callers`. That is not measured at the full load, where more suspects share a bit.

**Test.** `TestAGhostsLabelGoesWithTheLeaseThatMovesItsFlows` and `TestAGhostsLabelGoesWithTheLeaseOfAnyOfItsSuspects` in `internal/ingest/character`, which fail without the fix.
