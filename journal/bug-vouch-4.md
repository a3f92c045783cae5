# vouch-4: open

**Found by** a tester, as vouch-4.

**Showed.** A lease request that gets 400 because it cannot be ordered has still saved its `unready`.

**Cause**, from reading. `checkOrder` comes after `table.Apply`, whose `Added` leaves out readiness.

**Open.** No fix was tried, for lack of time.

**Test.** `test/known/vouch/saved-after-400.py`, which is expected to fail.
