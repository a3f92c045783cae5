# claims-2: a take-back ties with the next pod, which then has no address while it runs (regression)

**Found by** a tester, as claims-2.

**Showed.** B2, K2. Pod a exits in second s at a line's address; b starts in s+1 and its status is 8 s late. Both the line and b acquire at s+1. Expected `web -> default/cart`; got unattributed with `conflicting_leases`. Control: b starts 3 s later.

**Cause.** `heed` drops contested vacancies, so a static source never reaches `giveWay`. Fix: give way when the contested acquire is a take-back.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
