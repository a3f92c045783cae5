# heirs-9: an agent whose settings change on its way to an empty cluster gives the outage to a range

**Found by** a tester, as heirs-9.

**Showed.** A line that never ended had its spooled call final under a range's name.

**Cause.** The handover drops all claims before `stated`, and `forgotten` ended at the last progress that was acknowledged.

**Fix.** The book records the time of whatever it drops. A handover drops all that was stated, and says so to a map that it lists nothing to.

**Rejected.** Listing the old claims there. The map may be another fleet's, which would get the old names.

**Cost.** That time has no owner at the empty cluster. One span in the agent's state.

**Test.** The generated `TestEmptyMapIsToldOfEveryTenantOrThatItsTimeIsForgotten` in `agent/internal/ledger`. The story `renamed` of `test/known/crews/empty-cluster-range.py` passes.
