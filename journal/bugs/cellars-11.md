# cellars-11: a service whose lease had been archived was judged to have had no address

**Found by** a tester, as cellars-11.

**Showed.** A redeploy that was judged hours later gave a final outage, or a real one was withdrawn (census-1), and `recompute` differed.

**Cause.** Whether a service held an address was read only from the leases in memory.

**Fix.** It is also read from the archive, within the 8 MB that are searched by service. Beyond those the old guess stands (late-causes).

**Test.** `TestWorkloadsOutliveTheirLeasesMemory` in `internal/leases/lease`. One script was deleted, since its control had come to page too: its only caller dials an old address and never gets through again, which is an outage whenever it is judged.
