# davits-5: nodes' own calls became witnesses when their ports met others' by chance

**Found by** a tester of [the fix of views-1](views-1.md), as davits-5. That fix caused it.

**Showed.** In a healthy capture, 9 or 10 of 1,200 calls were in no total, and every window had `flows_lost`.

**Cause.** Any node's connection could be set against any call with its source port, even where the events showed two different nodes.

**Fix.** A connection records which of its ends reported it. A node that reports its own can have passed on only a call to a node that is not known to be another.

**Cost.** Ports may still meet by chance where a node does not report its own side.

**Test.** Two cases of `TestANodeIsOnlyAPossibleCallerFromThePortOfACallThatAnotherReports` in `internal/tools/records`, which fail without the fix. Its other cases now label a node that another reports as `remote-node`, as Hubble does.
