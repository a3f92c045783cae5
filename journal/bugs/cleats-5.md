# cleats-5: an unconfirmed acquire that has ended keeps its calls after a restore

**Found by** a tester, as cleats-5.

**Showed.** Its source was retired or had stopped, and it had an `end` or a later tenant.

**Cause.** The fix of [audit-1](audit-1.md) looks only at leases that still hold.

**Fix.** None. One was begun, with no time left to test it.

**Cost.** None.

**Test.** `test/known/gaps/unconfirmed-terms.py` is expected to fail.
