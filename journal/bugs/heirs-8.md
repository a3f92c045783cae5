# heirs-8: a listed tenant yielded to its own left-out claim

**Found by** a tester, as heirs-8, in the fix of [tapes-10](tapes-10.md). It was in no release.

**Showed.** A sender lost its record, and listed a tenant under a new `id`, undated and yielding for good. A range had its address from then on.

**Cause.** The old claim kept its start, which was later than the new one's rank.

**Fix.** It keeps none if that would end a listed claim of its own source and workload. `recompute` does the same.

**Rejected.** Letting no claim yield to its own workload. That would change the owners in what 0.5.0 has stored.

**Test.** `TestATenantThatIsListedAnewDoesNotYieldToItself` in `internal/leases/control`.

## After a retirement or a restore

The start was already kept, and perhaps fixed or archived, when the source listed its tenant anew.

**Fix.** A revision with only one sure instant ends no claim of its own source, workload, service and role. It still ends everybody else's. `recompute` does the same.

**Cost.** A claim that 0.5.0 stored with a sure period of exactly one nanosecond is read by this rule too.

**Test.** `TestAStartThatWasKeptEndsOtherTenantsButNotItsOwn` in `internal/leases/lease`.
