# verdicts-6: calls that all failed were in no row of the whole graph

**Found by** a tester, as verdicts-6. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** A false all-clear. The calls were relays for one port of a gateway, or went to a port with no route, or to a machine's own port, or by a route that had since been switched.

**Cause.** Calls that had another destination counted as having got through, and the verdict then deleted the question's own row.

**Fix.** A question keeps its own row unless the verdict on those calls is listed and no milder. Relays that are seen to go on elsewhere past a gateway don't count as having got through. Failures that raw flows show to be on ports with no route are charged to no backend.

**Cost.** It reopens [fronts-11](fronts-11.md). Dropping an own row safely would take a search of raw flows for every stray rejection, which is [verdicts-2](verdicts-2.md).

**Test.** `TestAQuestionKeepsItsOwnRowAtAFront` and `TestRelaysForAGatewaysOtherPortsDidNotGetThrough` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.
