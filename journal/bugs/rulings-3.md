# rulings-3: a later outage at another port of a front hides an earlier one

**Found by** a tester, as rulings-3.

**Showed.** A false all-clear about the past. 120 calls for orders were rejected at port 80, and later 10 at port 81 or at one with no route. orders has no row.

**Cause.** With five recent failures, raw flows are searched only for the last 30 s, and the whole row goes to the ports found there.

**Fix.** None was tried, for want of time. It needs a second search of the earlier windows and a row cut in time. That search would add to [rulings-7](rulings-7.md).

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
