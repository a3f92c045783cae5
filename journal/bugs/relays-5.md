# relays-5: a lease that an earlier retirement had ended as it began was not brought back

**Found by** a tester, as relays-5. It is what remained of [wakes-4](wakes-4.md).

**Showed.** A program that was retired at cluster version 8 returned after finalizing, was not told, and its tenant stayed unattributed.

**Cause.** The search for imposed releases went by tenures, and such a lease has none.

**Fix.** It also looks at the acquires themselves. See [what a retirement does](../retirement.md).

**Test.** `TestAProgramIsToldThatAnEarlierRetirementEndedALeaseAsItBegan` in `internal/leases/control`.
