# relists-3: a listing erased a lease that a later acquire had ended

**Found by** a tester, as relists-3. It is a remainder of [audit-9](audit-9.md).

**Showed.** A program restarted and listed what held. A tenant that had been replaced since its progress lost its calls to a range, with no notice.

**Cause.** A listing spared only leases with a release.

**Fix.** The address goes [to no range](listings-1.md) for that time.

**Failed attempt.** Sparing the leases and routes that a later one had ended. That one may have overtaken a lost release, so a previous tenant became final ([tapes-2](tapes-2.md)).

**Cost.** The replaced tenant's calls since the progress are unattributed, and a replaced route's unresolved.

**Test.** `TestTheAddressOfALeaseThatAListingLeavesOutGoesToNoRangeUntilThen` in `internal/leases/control`.

**Two histories.** A tenant holds at the progress, 200, and the listing has only its successor, from 280. In one it held until 280. In the other it was released at 220, and the restart lost that. The requests are the same, and the answer names nobody.
