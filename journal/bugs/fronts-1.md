# fronts-1: a deep victim at a front or proxy is not marked until its first failure has settled

**Found by** a tester, as fronts-1.

**Showed.** Wrong answer, a false all-clear (A14, A18, the changelog's "at every depth"); an ordinary cascade. db dies, and web has been rejected at api's front for 60 s. Leases trail by 90 s. web is `failing` in api's radius and has no trouble in db's. So the fix of admin-15 is absent for as long as leases trail (95 s with the Kubernetes source). The same with `MODE=gateway` and `MODE=proxy` (one run each); `MODE=direct`, failures at api's own address, passes with the same lag. 7dcf193 and 0.4.0 too. Control: all settled.

**Cause.** `blast.suspects` (query/rejected.go) goes by `b.troubles`, which has only confirmed pairs, and web > api.svc is a new pair that only `vouch` confirms, later.

**Fix.** Suspects are taken from every call with recent failures, confirmed or not. Only those that the backend's edges then confirm are marked.

**Cost.** A ghost's failures at a front or a proxy cost a blast radius a few more readings.

**Test.** `TestRejectionsInOpenWindowsAreConfirmedInEveryView` and `TestARejectedRelayIsListedOnce` in `internal/query`.
