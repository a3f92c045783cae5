# caveat-38: memory rose by about 1,000 MiB a minute with failures, witnesses and a dead node

**Found by** a reading of [a run](../backends-in-open-windows.md#measured) of 150 s, as caveat-38.

**Cause.** That span is the filling of open windows, the judge's inputs and the labels' evidence, and the garbage that is allowed beside them. [Each has a bound](../a-nodes-memory.md#the-holders).

**Left.** It is [k-1](k-1.md) with a dead node, and no long run has had one. There is no fix of its own, and no test.
