# wharfs-9: a recovered service went on paging if it was leased as a range or a front

**Found by** a tester of the fix for [sirens-2](sirens-1.md).

**Showed.** Three hours after a job had given up, its proxy's scraper was stranded, though the service had its lease all along.

**Cause.** The search for a service's addresses left out ranges and fronts, so such a service always seemed gone.

**Fix.** Any lease that holds counts.

**Cost.** None.

**Test.** `TestAServiceThatIsLeasedAsARangeOrAFrontIsNotTakenForGone` in `test/e2e`, which fails without the fix.
