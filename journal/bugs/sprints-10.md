# sprints-10: a sound proxy paged when two of its backends died

**Found by** a tester, as sprints-10.

**Showed.** Each dead backend ruled the other out as the cause of its refusals.

**Cause.** The fix of [klaxons-19](klaxons-19.md) took any backend that was not unready for a sound one.

**Fix.** One to which the proxy's relays fail is not.

**Test.** `TestTwoDeadBackendsExplainAProxysRefusalsOfTheirCalls` in `internal/outage`.
