# agents-6: a machine's own calls went to the container that got the port next

**Found by** a tester, as agents-6.

**Showed.** 10 calls that a machine answered were final on a container that got the port a second later.

**Cause.** A call took any forward that began within 2 s of it.

**Fix.** A forward takes only the calls whose marks it has. The machine also keeps the times of a socket's direct calls, and states them with its first forward, so they need no notice.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestCallsBeforeAPortIsPublishedStayOnTheMachine` in `agent/internal/probe`.
