# relists-8: a lease that a job's listing left out stayed in settled windows with no notice

**Found by** a tester, as relists-8. It is [tenants-10](tenants-10.md) for events.

**Showed.** A job listed `cart` and closed, windows settled, and its next `List` left `cart` out. `cart` stayed a final caller, with no warning. By reading, so it did if the job's next listing was of claims.

**Cause.** The lease was ended at the settled time, and nothing noted that this was later than the job's progress.

**Fix.** A listing of either kind that ends any event marks the time from its source's progress to the settled time with `lease_too_late`.

**Tried.** Sparing the notice where a claim takes the event's place. Such a claim is itself too late, so that changed nothing.

**Cost.** The windows stay as they were settled, since the job had said `last`.

**Test.** `TestTheEventsThatAnEndedJobLeavesOutAreTooLate` and `TestTheEventsThatASourceLeavesOutOfItsFirstClaimsAreTooLateIfItHadEnded` in `internal/leases/control`.
