# crates-5: `Close` gave up live flows while it waited behind an unreadable spool

**Found by** a tester of [the fix of tides-9](tides-9.md), as crates-5. That fix caused it.

**Showed.** With its volume gone, a restarted probe's `Close` of 30 s sent none of its 20 flows to a healthy cluster.

**Cause.** They waited for a minute behind batches that `Close` gives up anyway.

**Fix.** That of [crates-3](crates-3.md).

**Cost.** `Stop` within that minute still gives up the flows that wait in memory, and says so.

**Test.** `TestNoRunWaitsBehindASpoolThatIsGivenUp` in `client`.
