# nets-11: a `List` with a zero time loses an `unready`

**Found by** a tester, as nets-11.

**Showed.** The `List` had no readiness, and the `Send` that ended the listing had another service's `ready`.

**Cause.** `SpareReadiness` takes any word that came during the listing as part of it.

**Fix.** None. Counting only words from before the source's progress caused [moors-1](moors-1.md), and was undone. The requests are those of a `List` that has only that word.

**Cost.** None.

**Test.** The story `zero-time` of `test/known/gaps/ready.py`, which is expected to fail.
