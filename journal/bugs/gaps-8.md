# gaps-8: a `List` with a zero time ended what its program had yet to read

**Found by** a tester, as gaps-8, in the fix of [spools-3](spools-3.md).

**Showed.** A restarted program listed with a cold cache, and lost its leases for good.

**Cause.** `List` always ended the listing.

**Fix.** The listing lasts until a time is stated, or until `Close`, as an epoch's does.

**Cost.** None: nothing settled meanwhile anyway.

**Test.** `TestAfterARestartAListingLastsUntilATimeIsStated` in `internal/leases/control`.
