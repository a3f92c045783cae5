# core-10: a real caller stayed labelled a ghost after the late lease

**Found by** a tester, as core-10.

**Showed.** A pair had ghost flows from an old address and 40 real ones from a new pod. Half a minute after both leases it was still `likely: ghost`, and the ranking left it out.

**Cause.** The judge kept its count of the flows that a suspect explained, though the correction had moved them. That count then covered the real flows that moved in.

**Fix.** About once a second the judge looks up each suspect's lease. If the address now has another owner, the pairs that it last explained lose their count.

**Left.** A pair knows only its last suspect. With several, the count stands until that one's lease comes.

**Cost.** A lookup for each suspect, and a pass over the pairs, each second of a redeploy. A true ghost with several suspects loses its label until the others earn it again. In the gateway's redeploy at 500,000 flows a second, 88.9% of the ghosts were labelled, against 95.1% before. A run on overloaded cores had 40.5%.

**Test.** `TestAGhostsLabelGoesWithTheLeaseThatMovesItsFlows` in `internal/ingest/character`, which fails without the fix.
