# feeds-17: a range's renewal was missed under a narrower lease

**Found by** a tester, as feeds-17.

**Showed.** The next term of 10.0.0.0/8 never held while 10.0.0.0/16 was leased.

**Cause.** Only the history of the range's first address was read.

**Fix.** If a narrower lease hides some of it, the address after that lease is asked about too, and so on.

**Cost.** A question for each narrower lease at the range's start.

**Test.** `TestARangeIsRenewedThoughNarrowerLeasesBeginIt` in `test/e2e`.
