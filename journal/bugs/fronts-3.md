# fronts-3: failures that are split between a service and its fronts are not listed (new)

**Found by** a tester, as fronts-3.

**Showed.** Wrong answer, a false all-clear (A13); an ordinary partial fault. 12% of web's calls fail, a third each at checkout and two fronts; or, with `MODE=two`, 8% at checkout and one front. No row, no trouble, no ratio. 7dcf193 and 0.4.0 list the front's rows. Control: all fail at one front.

**Cause.** `judge` (query/fronts.go) adds the caller's good flows to each row, leaves out its other failures, and tests each against 5% alone.

**Fix.** A caller's calls at a backend and at all its fronts are judged by their sum (query/judge.go). If that is failing, each place with failures has a row, with its own counts, so no failure is counted twice.

**Cost.** A row may be listed, and `ongoing`, with under 5% of its own flows failed. A front's row of which under 5% failed even without the calls that got through is left out of the sum.

**Test.** `TestFailuresAtAServiceAndItsFrontsAreJudgedByTheirSum` in `internal/query`, and `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
