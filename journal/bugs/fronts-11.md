# fronts-11: 1% of calls rejected at a front is 100% in other views

**Found by** a tester, as fronts-11.

**Showed.** Wrong answer (A13); an ordinary fault. So for the front, the caller's callees and the whole graph, and also for a pattern that matches the front, whose `leasemap_edge_failing_ratio` is 1 and would page. 7dcf193 and 0.4.0 too. Control: they fail at the backend.

**Cause.** as fronts-2, these rows never reach `judge`.

**Tried and undone.** The verdict of the backend's question took the place of a question's own row, and removed it if under 5% had failed. That hid real outages ([verdicts-6](verdicts-6.md), [verdicts-11](verdicts-11.md)): counts don't show that all which failed at a front was meant for its backend, and asking raw flows about every stray is too slow ([verdicts-2](verdicts-2.md)). A false all-clear is worse than this.

**Considered, not built.** A question could drop its own row where a whole search of raw flows shows all its failures on routed ports. That is a search for every stray, and the present ones are already too slow ([rulings-7](rulings-7.md)) and can be wrongly taken as whole ([rulings-8](rulings-8.md)).

**Open.** The backend's own answers, radius and metrics are right. From 5% on, all views have the same row.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
