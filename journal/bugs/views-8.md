# views-8: a steady pair was both new and changed

**Found by** a tester, as views-8.

**Showed.** That happened if only some of the caller's workloads were gateways. It came with the fix of [answers-2](answers-2.md).

**Cause.** The pair had two links, which were compared apart.

**Fix.** They are summed first.

**Cost.** None.

**Test.** `TestAServiceThatIsPartlyAGatewayKeepsItsCallersAndItsRate` in `internal/query`, which fails without the fix.
