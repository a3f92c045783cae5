# davits-8: a node port's call counted twice if its backend was on a host's network

**Found by** a tester of [the fix of davits-5](davits-5.md), as davits-8. That fix had brought back this part of [views-1](views-1.md).

**Showed.** The node that passed the call on was a confirmed caller of the backend, with no notice.

**Cause.** A connection was a node's own if either end had reported it, and here the callee had.

**Fix.** Each end is recorded apart.

**Cost.** None.

**Test.** The case "a backend on a host" of `TestANodeIsOnlyAPossibleCallerFromThePortOfACallThatAnotherReports` in `internal/tools/records`, which fails without the fix.
