# listings-1: a lease that a listing of events left out gave its calls to a range

**Found by** a reading, while fixing [spools-3](bug-spools-3.md).

**Showed.** In a test, a source listed 100 s after its progress. The address of a lease that it left out was a range's for all that time, in which the lease may still have held.

**Cause.** The listing released it at the progress. A claim that is left out stays possible until the listing, and an event did not.

**Fix.** The address has no owner from that release until the listing, unless a later tenant is known to have come.

**Cost.** One more record for each such lease, and `whois` says `unsure` of that time.

**Test.** `TestTheAddressOfALeaseThatAListingLeavesOutGoesToNoRangeUntilThen` in `internal/leases/control`.

## A tenant that came and went unsent

Its address was vacant at the progress, so no lease was left out, and a range got its calls. With that tenant and without it, the cluster gets the same requests.

**Fix.** A restart's time is lost time, as a restore's is. From the progress to the listing, no range has an owner, nor has another source's claim that yields. The cluster records what each source has ever spoken of, and spares what it can't have hidden: other networks, single addresses if it has sent only ranges, and everything if it has sent only routes and readiness.

**First attempt.** Doubting only the narrowest range around each of the source's acquires in memory. That cost less, but guessed where the source hands out addresses, and left static lines and other ranges the tenant's calls.

**Cost.** Each restart of a program without `Resumes` leaves ranges and static lines unattributed since its last progress, with `leases_unwatched`. One record for each of them, and a few bytes of state for each source.

**Test.** `TestAfterARestartNoRangeOwnsTheUnsentTime`, `TestARestartTakesOnlyWhatItsSourceCanHaveHidden` and the generated `TestNoRestartGivesATenantsTimeToWhatStoodBehindIt` in `internal/leases/control`. The story `unsent` of `test/known/gaps/remainders.py` passes.
