# porters-8: requests with many `upstream` names killed nodes

**Found by** a tester, as porters-8.

**Showed.** Each request through an egress proxy named another upstream. A node of 1 GiB died after about 300,000.

**Cause.** The judge remembered each upstream's backends for a day, and copied them all for each window that added one.

**Fix.** It remembers [10,000 of each middlebox](../bounds-of-the-judge.md#upstreams).

**Cost.** At a middlebox that is full, the errors of a new upstream that finds no backend stay the middlebox's.

**Test.** `TestEndlessUpstreamsDisplaceNoneThatIsInUse` in `internal/outage/observe`.
