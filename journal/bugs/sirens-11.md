# sirens-11: `callees` listed a service as its own possible caller

**Found by** a tester, as sirens-11.

**Showed.** A gateway's route named a front, and `callees shop` had shop under "Possible callers".

**Cause.** The report took the calls past a front for calls to the service that was asked about.

**Fix.** It lists the front's backends as possible callees.

**Cost.** None.

**Test.** `TestAServiceBehindAFrontIsAPossibleCalleeOfItsCaller` in `test/e2e`, which fails without the fix.
