# claims-1: a static line's take-back ends a next tenant that is reported late (regression)

**Found by** a tester, as claims-1.

**Showed.** B2, B1. Takes a line for an address that a scheduler also hands out, and a late acquire. job leaves; cart's acquire (not until released), dated 0.2 s before job's release, comes 8 s late. Expected `web -> cart`; got `web -> db`, no notice, and it stays so.

**Cause.** The line acquired at the vacancy's start, which was after cart's acquire and ended it for good.

**Fix.** The map marks a vacancy as `unsure` while a source that has leased the address, and not until released, has yet to state progress up to it. The line waits, and asks again in each round. The Kubernetes source waits too, but only until its own progress is about to pass the vacancy. The agents' progress is not waited for: they send such a tenant as soon as they see it, and waiting would leave the address to a range for all of `--delay`. An acquire that ends nothing would be exact, but needs a new rule in every part that resolves owners.

**Cost.** The address is a range's in provisional windows while the line waits. If that scheduler is the slowest source, its progress may settle a window in the same step, and the time from the vacancy to that window's end stays a range's. A late tenant is still ended if it comes from a source that has not leased the address of late, states no progress, or sends `release_on_retire`.

**Test.** `TestLineWaitsUntilAVacancyIsSure` in `agent/internal/ledger`, and `TestVacancyIsUnsureUntilItsSchedulerHasVouchedForIt` in `internal/leases/control`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
