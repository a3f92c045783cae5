# fronts-5: a relay that is rejected at a front is listed twice (new)

**Found by** a tester, as fronts-5.

**Showed.** Wrong answer; an ordinary fault, with open windows. The whole graph has gw > api.svc with the same 60 failures as confirmed and again as unconfirmed. So has a pattern that matches the front. Not in 7dcf193 or 0.4.0. Control: all settled.

**Cause.** `withFronts` (query/failing.go) merges rows only if `Confirmed` is equal, and only one has been vouched for.

**Fix.** A row that was judged at a front takes the place of the question's own, whether or not that was confirmed, unless it is milder, as in [fronts-2](fronts-2.md).

**Cost.** None.

**Test.** `TestARejectedRelayIsListedOnce` in `internal/query`.
