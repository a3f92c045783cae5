# fronts-12: `export --blast` lacks a refusing proxy's failed counts beyond the first level

**Found by** a tester, as fronts-12.

**Showed.** Wrong answer (U12); an ordinary fault. web is `failing` in the radius, and exported with 0 failed of 60. 7dcf193 and 0.4.0 too. Control: the first level.

**Cause.** `blast.search` keeps the busier call, and `BlastGraph` has only the root's failing rows.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
