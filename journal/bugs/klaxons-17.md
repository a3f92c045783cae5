# klaxons-17: `outages` and `failing` gave an all-clear while a new caller's calls failed in open windows

**Found by** a tester, as klaxons-17.

**Showed.** A new job's calls had all failed for 70 s, and both commands found nothing, with exit code 0.

**Cause.** The judge waits to see that a new caller is no ghost, and answers did not say so.

**Fix.** They warn with `leases_pending`, and name the callees. Warning on every empty live list was not built, since a healthy fleet's `failing` would then never exit with 0.

**Test.** `TestNoAllClearHidesFailuresThatTheJudgeHasNotSeen` in `internal/query`.
