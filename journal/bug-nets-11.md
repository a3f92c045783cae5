# nets-11: a `List` with a zero time lost an `unready`

**Found by** a tester, as nets-11.

**Showed.** The `Send` that ended a restart's listing had another service's `ready`.

**Cause.** `SpareReadiness` took any word that came during the listing as part of it.

**Fix.** Only a word from before the source's progress shows that the listing has readiness.

**Cost.** If all of a listing's words are newer than that, the ones that it leaves out stand.

**Test.** `TestNewsOfReadinessDuringAListingEndsNoOtherWord` in `internal/leases/control`. The story `zero-time` of `test/known/gaps/ready.py` passes.
