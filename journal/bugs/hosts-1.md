# hosts-1: the calls of a probed guest's containers counted twice

**Found by** a tester, as hosts-1.

**Showed.** 100 calls between two guests' containers were final as 200, with no notice, if their host had a probe too.

**Cause.** The host heard only of the guests' own addresses, and took their containers for its own.

**Fix.** A host with such guests also asks for their ranges, and those of their guests in turn. It leaves those calls to them. What it counted before it heard gets a notice.

A range that a guest has not stated is ignored if the host has it too, as with Docker's default bridge. So are the ranges of a machine that takes the asker for its own guest. A probed guest's tunnel no longer gives its host a notice.

**Cost.** A new list in the answer. Where a guest has a route for each pod, a pod's calls before the host's next query count twice, with the notice.

**Test.** `TestHostLeavesTheCallsOfAProbedGuestsContainers`, `TestMachinesInEachOthersRangesDoNotBothLeaveACall` and `TestNoProbeHidesACall`.
