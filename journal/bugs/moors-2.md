# moors-2: a dead run's delayed first request counted as a listing

**Found by** a tester, as moors-2.

**Showed.** A tenant that every `List` left out kept its address.

**Cause.** Such a request is `fresh`, so it opened a listing and was part of it. [tides-6](tides-6.md)'s fix took that for its confirmation. A dead run's delayed `List` was likewise part of the next run's.

**Fix.** The events of the first are unconfirmed after that listing. The second, which names an earlier listing, is no part of this one.

**Cost.** Two listings after such a request.

**Test.** `TestADeadRunsDelayedFirstRequestIsNoPartOfAListing` and `TestADeadRunsDelayedListIsNoPartOfTheNext` in `internal/leases/control`.
