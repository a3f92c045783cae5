# gaps-9: a term that ran out during a restart kept its range from the address

**Found by** a tester, as gaps-9, in the fix of [listings-1](listings-1.md).

**Showed.** The address had no owner until the listing.

**Cause.** The doubt ignored the term's end.

**Fix.** It ends where the lease would have.

**Cost.** Each such address is resolved once more.

**Test.** `TestAfterAListARangeOwnsWhatNoTermCanHaveHeld` in `internal/leases/control`.

**Narrowed.** That test's program now sets `Resumes`. After a plain restart, [the fix of listings-1](listings-1.md) gives such a range to nobody, so the test fails as it was first written.
