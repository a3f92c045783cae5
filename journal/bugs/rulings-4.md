# rulings-4: one old stray hid a present outage at a gateway's front

**Found by** a tester, as rulings-4.

**Showed.** A false all-clear. One call was rejected, gw's route moved to green, and then all were. green had no row.

**Cause.** A row was not followed if the route differed between its first and last failures ([verdicts-10](verdicts-10.md)).

**Fix.** A gateway's front is read only in the windows in which its route led to the callee, so each backend has the failures of its own time.

**Open.** By the code, the row is still only the gateway's if the front is read throughout: the question is about both backends (a pattern, or the deeper levels of a radius), or another port of the front bears on it all the time.

**Test.** `TestRejectionsAreNotFollowedByARouteThatTheyDidNotTake` in `internal/query`.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
