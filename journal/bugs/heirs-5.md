# heirs-5: a range gets a restarted program's unsent time in three cases

**Found by** a tester, as heirs-5.

**Showed.** The program had called `Close`, or the range came after the listing, or a narrower range held for part of the stop.

**Cause.** The doubt of [listings-1](listings-1.md) followed only a run that did not end, was made once, and stopped at a range that held at any time in it.

**Fix.** That bug's present rule follows the listing of any fresh run, covers all ranges around the source's subnets, and is kept for those that come later. Settling does not wait for a source that has closed, so the part of the stop that has settled by then can only get `leases_unwatched`.

**Cost.** A job that starts, lists and closes again and again pays for a restart each time, unless it sets `Resumes`.

**Test.** `TestNoRestartGivesATenantsTimeToWhatStoodBehindIt` and `TestTheSettledPartOfARestartGetsANotice` in `internal/leases/control`. The story `closed` of `test/known/gaps/remainders.py` passes.
