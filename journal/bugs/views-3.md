# views-3: a former gateway lost its callers in blast radii

**Found by** a tester, as views-3.

**Showed.** Its confirmed caller was only possible, and its quiet one was missing. It came with the fix of [answers-2](answers-2.md).

**Cause.** A service's role as a gateway never ends, and all its callers were made possible.

**Fix.** Only those that stopped at it or passed through it are.

**Cost.** None.

**Test.** `TestAServiceThatIsPartlyAGatewayKeepsItsCallersAndItsRate` in `internal/query`, which fails without the fix.
