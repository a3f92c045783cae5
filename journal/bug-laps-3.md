# laps-3: a loss under a given-up `seq` marks too little

**Found by** a tester, as laps-3. It is open, no fix was tried, and so there is no cost.

**Cause.** A vacant `seq` is no gap, so nothing keeps the time of the batch before it.

**Left to try.** Keep that time with the vacancy.

**Test.** Its script in `test/known`, which is expected to fail.
