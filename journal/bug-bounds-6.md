# bounds-6: the tail of a log without source ports counts again

**Found by** a tester, as bounds-6.

**Showed.** 400 of 300 calls.

**Cause.** Without ports all four samples were needed, and no head or tail has both ends.

**Fix.** A file is refused if it begins or ends with the same flow as a marked one, at a fraction of a second.

Not taken: believing any sample with a fraction. Two busy firewalls that log milliseconds would often be refused.

Left: heads and tails with whole seconds and no ports, which look like another machine's log, and partial overlaps without ports.

**Cost.** Two logs of distinct calls that begin or end with equal rows, to a fraction of a second, are refused.

**Test.** `TestAFileThatRepeatsAnothersFlowsIsRefused`, "its tail, with no ports" and "its head, with no ports".
