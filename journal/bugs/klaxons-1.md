# klaxons-1: a dead service did not page if its callers backed off

**Found by** a tester, as klaxons-1.

**Showed.** A service with 200 calls a second died 8 s into a window, and its caller's breaker opened. It was a warning for 150 s.

**Cause.** Its share was taken of all the first window's calls, which were nearly all from before it died.

**Fix.** The good calls from before the onset are left out. [The rule](../lost-pages.md#2-a-page-follows-its-victims) has the cost.

**Test.** `TestAServiceThatDiesLateInAWindowPagesThoughItsCallerBacksOff` in `internal/outage`, and `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
