# cellars-9: recompute failed a sound cluster after a late record

**Found by** a tester, as cellars-9.

**Showed.** After a late witness, a late undirected flow, or a late flow whose witness was in time, a final window's possible callers differed from those of the acknowledged records.

**Cause.** Late records add to the possible callers and hide them, which is right. But an answer with a late witness did not say so, and `recompute` compared the list as final.

**Fix.** An answer whose possible callers may rest on late witnesses or undirected flows now has the warning `late_flows`, as one with late flows had. `recompute` counts apart the windows whose possible calls differ under that warning. A mark on each caller was not built, since every merge of shards and regions would have to carry it.

**Cost.** One byte in a shard's part of version 9. Until an upgrade is finalized, another node's shard gives no such warning.

**Test.** `TestAPossibleCallerThatOnlyALateWitnessShowsComesWithAWarning` in `test/e2e`, `TestOnlyAWarningOfLateRecordsExcusesAPossibleCall` in `internal/tools/recompute`, and its scripts.
