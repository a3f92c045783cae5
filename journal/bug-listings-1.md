# listings-1: a lease that a listing of events left out gave its calls to a range

**Found by** a reading, while fixing [spools-3](bug-spools-3.md).

**Showed.** In a test, a source listed 100 s after its progress. The address of a lease that it left out was a range's for all that time, in which the lease may still have held.

**Cause.** The listing released it at the progress. A claim that is left out stays possible until the listing, and an event did not.

**Fix.** The address has no owner from that release until the listing, unless a later tenant is known to have come.

**Cost.** One more record for each such lease, and `whois` says `unsure` of that time.

**Test.** `TestTheAddressOfALeaseThatAListingLeavesOutGoesToNoRangeUntilThen` in `internal/leases/control`.

## A tenant that came and went unsent

Its address was vacant at the progress, so no lease was left out, and a range got its calls. With that tenant and without it, the cluster gets the same requests.

**Fix.** When a `fresh` run follows one that did not end, the narrowest range around each of the source's acquires in memory has no owner from the progress until that run came.

**Rejected.** Doubting every range, as a restore does. Each restart of any program would take the whole map's databases and outside services for over 90 s.

**Cost.** That range's own callers are unattributed for the restart, with `leases_unwatched`. A program with `Resumes`, or whose range is leased to `(unattributed)`, pays nothing. One pass over the events in memory at such a listing.

**Left open.** Such a tenant in a range where its source has had no lease for some minutes, or on a static line's address.

**Test.** `TestAfterARestartTheRangeOfAProgramsTenantsOwnsNoUnsentTime` in `internal/leases/control`.
