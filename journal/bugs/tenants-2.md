# tenants-2: a claim changed settled time with no verdict and no notice

**Found by** two testers, as tenants-2, tenants-3, tenants-4, ledger-1 and ledger-2.

**Showed.** A previous tenant stayed a confirmed, final caller, and `recompute` differed. The late news was in a listing (tenants-2, ledger-1), was only a `since` or a `yields` (tenants-3, ledger-2), or retracted a claim that had been archived (tenants-4).

**Cause.** A revision was judged by its periods against the one in memory. A listing was excused altogether, since it often says again what other ids or events have said.

**Fix.** One rule, in `lease/altered.go`: whatever else says something new of fixed time is tried as if it had come in time, and is too late if an address or a port would then stand otherwise. The notice covers only the times that differ. The node that takes the request tries it against its archive, and logs the result.

**Tried.** Trying a claim only against what was stored. The generated test then found two revisions that were each harmless and changed an owner together, and a claim that a replaced revision had displaced in the archive. So there is a second trial, by what senders were told.

**Cost.** A claim that reaches back before the horizon, and repeats nothing, reads its address's archive once more.

**Test.** `TestAClaimIsTooLateIfItWouldHaveChangedAnOwnerOrARoute` and `TestFixedTimeEqualsARecomputationThatKnowsOnlyTheVerdicts` in `internal/leases/lease`, and `TestAListingsNewsOfSettledTimeIsTooLate` in `internal/leases/control`.

## Revisions of what is archived

The first fix left two cases: a new period under the name of an archived claim, and two harmless revisions that matter only together, if the first was archived.

**Fix.** The node that takes a request looks for each new name in its archive, and logs the time that the claim drops. The second trial now backdates archived revisions too.

To spare most reads, a node keeps each source's greatest `id` and a Bloom filter of names for each file. It makes them as it reads a new file back or checks an old one, so no file's format changes.

**Cost.** One field in a log entry, and up to 512 KiB of memory for each file. Preparing 150 new claims beside 945,000 archived ones in 13 files took this long, as a mean of 10 on a busy machine:

| Claims | Time |
|---|---|
| With counted ids | 0.3 ms |
| With no ids | 3.8 ms |
| After a restart, before any file is checked | 175 ms |

A restarted node checks a file every 2 s. An archive of 30 days was not measured.

**Rejected.** Refusing new claims while a file is damaged, as old events are. If no replica has that file whole, nothing would ever settle. A name that only such a file has gets no verdict from that node.

**Test.** The generated `TestANameThatIsUsedAgainGetsTheSameVerdictWhetherOrNotItIsArchived`, and the cases with cuts of `TestRevisionsThatChangeAnOwnerOnlyTogetherAreTooLate` and `TestFixedTimeEqualsARecomputationThatKnowsOnlyTheVerdicts`.
