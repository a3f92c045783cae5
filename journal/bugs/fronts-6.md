# fronts-6: a healthy backend's calls hide a dead one's rejections at a shared front (partly new)

**Found by** a tester, as fronts-6.

**Showed.** Wrong answer, a false all-clear (A15); needs one front with a backend for each port, which takes routes by hand. All calls to orders are rejected, and web calls search 25 times as often. `callee=shop/orders` lists it; `shop/*`, its metrics and db's radius don't. 7dcf193 listed it for the pattern, and lacked the radius; 0.4.0 lacks both. Control: a front each.

**Cause.** `judge` adds the flows to all of `f.next`.

**Fix.** Each port is judged apart, with the backends that share it. Raw flows say on which ports the caller failed. Where they can't, the row is judged for every port, with `samples_missing`. Going by readiness was rejected: a backend that is scaled to zero would take a live one's rejections.

**Cost.** A search of raw flows while calls fail at a front whose ports lead to different services. A row's counts are of all ports, and one that is failing now goes by the ports of its last 30 s.

**Test.** `TestEachPortOfASharedFrontIsJudgedApart` in `internal/query`.
