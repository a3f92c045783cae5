# davits-9: a real caller is only possible while its proxy's health checks connect

**Found by** a tester of the fix for [k-13](k-13.md), which caused it.

**Showed.** A proxy with no route refused web, since its backend answered its checks with 503. It also called DNS. Once the range had none of web's good flows, web was only possible in the backend's radius, with the warning `target_unknown`.

**Cause.** The proxy has two callees, and reaches both with no failure. That is k-13's shape.

**Why it stays.** There was no time for a fix. One could spare a way that had good flows in the hour before. The fix for k-13 is kept, since a false confirmed radius is worse than a true caller that is listed as possible.

**Test.** `test/known/pagers/limits.py checks-get-through`, which is expected to fail.
