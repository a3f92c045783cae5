# ledges-7: a dead canary's errors go to a sound service if a range covers its address

**Found by** a tester, as ledges-7. It is open.

**Shows.** With a leased range and no reserved scope, [couriers-13](couriers-13.md) stays: once the canary's lease ends, the other service of its upstream is the root. 0.6.0 blames the range.

**Cause.** The join takes the range for a second owner.

**Why it stays.** A range's time should count as a vacancy, but the spans that `OwnersOf` reads from the archive don't say whether an owner is a range. That change was not tried. Reserving the scheduler's scope keeps the range off its addresses.
