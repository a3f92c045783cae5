# inputs-14: a route's end was ignored

**Found by** a tester, as inputs-14.

**Showed.** Calls followed a route for the hour after its end.

**Cause.** An end was read only for an acquire.

**Fix.** An end is refused on a route, `unready` and `ready`. Making it a removal was rejected, since that would cancel a later file's route at the same instant. A route in JSON with unknown fields and no `backend` was read as a removal, and is refused too.

**Cost.** Such a table needs a row for the removal.

**Test.** `TestOnlyALeaseHasAnEnd` in `internal/tools/records`.
