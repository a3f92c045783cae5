# tides-2: batches that `Close` gave up left their windows with no notice

**Found by** a tester, as tides-2.

**Showed.** A probe spooled 33 s through a cut, lost its volume, and closed. Only one of those windows got `flows_lost`.

**Cause.** Their count went in the `last`, which marks from where the source has got to its newest stored flow.

**Fix.** The loss of batches that are given up, by `Close` or `DropKept`, goes in a heartbeat whose `watching_since` is their first flow. By [tides-5](tides-5.md) the notice begins there, and by [tides-3](tides-3.md) a live run's goes on to its clock.

**Cost.** The windows between those batches and the report are marked too. Expired flows are still marked as they are reported, or one stray would mark all history.

**Test.** `TestTheLossOfKeptBatchesIsReportedFromTheirTime` in `client`, which fails without the fix.
