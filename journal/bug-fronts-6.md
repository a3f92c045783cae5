# fronts-6: a healthy backend's calls hide a dead one's rejections at a shared front (partly new)

**Found by** a tester, as fronts-6.

**Showed.** Wrong answer, a false all-clear (A15); needs one front with a backend for each port, which takes routes by hand. All calls to orders are rejected, and web calls search 25 times as often. `callee=shop/orders` lists it; `shop/*`, its metrics and db's radius don't. 7dcf193 listed it for the pattern, and lacked the radius; 0.4.0 lacks both. Control: a front each.

**Cause.** `judge` adds the flows to all of `f.next`. Fix to try: judge for each backend.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
