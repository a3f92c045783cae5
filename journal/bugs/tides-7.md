# tides-7: a spool that drained before the first `Advance` lost its run's progress

**Found by** a tester, as tides-7.

**Showed.** A killed run was taken to have watched up to its newest flow, so 30 s that lacked a caller had no notice. After a clean stop, complete windows got one.

**Cause.** An earlier run's batches stated no more than the present run, which had stated nothing.

**Fix.** They state what their own run had vouched for, as far as the other batches allow.

**Cost.** None measured.

**Test.** `TestASpoolStatesItsRunsProgressBeforeTheNextHasAny` in `client`, which fails without the fix.
