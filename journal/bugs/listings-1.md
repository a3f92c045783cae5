# listings-1: a lease that a listing of events left out gave its calls to a range

**Found by** a reading, while fixing [spools-3](spools-3.md).

**Showed.** In a test, a source listed 100 s after its progress. The address of a lease that it left out was a range's for all that time, in which the lease may still have held.

**Cause.** The listing released it at the progress. A claim that is left out stays possible until the listing, and an event did not.

**Fix.** The address has no owner from that release until the listing, unless a later tenant is known to have come.

**Cost.** One more record for each such lease, and `whois` says `unsure` of that time.

**Test.** `TestTheAddressOfALeaseThatAListingLeavesOutGoesToNoRangeUntilThen` in `internal/leases/control`.

## A tenant that came and went unsent

Its address was vacant at the progress, so no lease was left out, and a range got its calls. With that tenant and without it, the cluster gets the same requests.

**Fix.** The cluster records the subnets in which each source has ever had a tenant. From the progress to the listing, no range that overlaps one has an owner, nor has another source's claim there that yields. A wider range loses only the /16 or /48 around them.

**First attempt.** Doubting only the narrowest range around each of the source's acquires in memory. That missed static lines, and ranges in which it had had no lease for some minutes.

**Second attempt.** Doubting all ranges and lines in its networks, as a restore does (6e49d007). No tenant's call then went astray, but each restart took the map's databases and outside services, and drew false edges through proxies ([moors-7](moors-7.md)).

**Cost.** Each restart of a program without `Resumes` leaves those ranges and lines unattributed since its last progress, with `leases_unwatched`. One record for each of them, and up to 128 prefixes for each source.

**Left open.** A source's first tenant in a subnet.

**Two histories.** A source has leased only 10.1.0.1, states 200 s, restarts, and lists the same lease at 400 s. A call comes from 10.0.0.7 at 300 s, which is in another source's range. In one history a machine of that range made it. In the other a tenant did, which came and went during the stop. The second attempt claimed neither, at the cost above, so the range gets both.

**Test.** `TestAfterARestartNoRangeOwnsTheUnsentTime`, `TestARestartTakesOnlyWhatItsSourceCanHaveHidden` and the generated `TestNoRestartGivesATenantsTimeToWhatStoodBehindIt` in `internal/leases/control`. The story `unsent` of `test/known/gaps/remainders.py` is expected to fail.
