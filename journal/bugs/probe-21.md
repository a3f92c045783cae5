# probe-21: a probe that kept losing flows stated no progress

**Found by** a tester, as probe-21.

**Showed.** With a loss every 100 ms and syncs of 70 ms, progress never moved.

**Cause.** No progress at all was stated while any loss was unreported, and there always was one.

**Fix.** A loss keeps the progress that had been given before it, and holds progress only there.

**Cost.** `Lost` must come before `Advance` passes the lost flows, as it always had to for its notice to be sure.

**Test.** `TestAProbeThatKeepsLosingFlowsStatesProgress` in `client`. Without the fix, progress is 0.
