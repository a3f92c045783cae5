# relists-7: a `List` that was tried again also listed what the failed one had

**Found by** a tester, as relists-7.

**Showed.** `List` with `cart` timed out, `cart` went, and `List` without it succeeded. `cart` kept the address, and was a final caller.

**Cause.** The client added a listing to the events that it had kept. By reading, a failed `Send` did the same.

**Fix.** A listing has only what was given to the last `List`, and to `Send` since. Kept events go first, with no progress, and `relist` then begins the listing anew.

**Rejected.** Dropping the failed call's events. They may have the only copy of a lease that began and ended.

**Cost.** Up to two more requests after a failure.

**Test.** `TestAListHasNothingOfACallThatFailed` in `internal/leases/control`, which cuts the call before and after each request.
