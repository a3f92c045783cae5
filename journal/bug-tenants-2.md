# tenants-2: a claim changed settled time with no verdict and no notice

**Found by** two testers, as tenants-2, tenants-3, tenants-4, ledger-1 and ledger-2.

**Showed.** A previous tenant stayed a confirmed, final caller, and `recompute` differed. The late news was in a listing (tenants-2, ledger-1), was only a `since` or a `yields` (tenants-3, ledger-2), or retracted a claim that had been archived (tenants-4).

**Cause.** A revision was judged by its periods against the one in memory. A listing was excused altogether, since it often says again what other ids or events have said.

**Fix.** One rule, in `lease/altered.go`: whatever else says something new of fixed time is tried as if it had come in time, and is too late if an address or a port would then stand otherwise. The notice covers only the times that differ. The node that takes the request tries it against its archive, and logs the result.

**Tried.** Trying a claim only against what was stored. The generated test then found two revisions that were each harmless and changed an owner together, and a claim that a replaced revision had displaced in the archive. So there is a second trial, by what senders were told.

**Cost.** A claim that reaches back before the horizon, and repeats nothing, reads its address's archive once more. Two cases are still not seen: a new period under the name of a claim that has been archived, and two harmless revisions that matter only together if the first has been archived. Seeing the first would take a read of the archive for every new claim.

**Test.** `TestAClaimIsTooLateIfItWouldHaveChangedAnOwnerOrARoute` and `TestFixedTimeEqualsARecomputationThatKnowsOnlyTheVerdicts` in `internal/leases/lease`, and `TestAListingsNewsOfSettledTimeIsTooLate` in `internal/leases/control`.
