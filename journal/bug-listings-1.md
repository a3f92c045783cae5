# listings-1: a lease that a listing of events left out gave its calls to a range

**Found by** a reading, while fixing [spools-3](bug-spools-3.md).

**Showed.** In a test, a source listed 100 s after its progress. The address of a lease that it left out was a range's for all that time, in which the lease may still have held.

**Cause.** The listing released it at the progress. A claim that is left out stays possible until the listing, and an event did not.

**Fix.** The address has no owner from that release until the listing, unless a later tenant is known to have come.

**Cost.** One more record for each such lease, and `whois` says `unsure` of that time. A tenant that came and went unsent, at an address that was vacant, still gives its calls to a range.

**Test.** `TestTheAddressOfALeaseThatAListingLeavesOutGoesToNoRangeUntilThen` in `internal/leases/control`.
