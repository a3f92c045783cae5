# cellars-12: recompute made up an outage behind a proxy that had changed its backend

**Found by** a tester, as cellars-12.

**Showed.** A proxy with no route refused a caller in the window in which its backend changed. `recompute --to` had an outage of the new backend, and exited with 1.

**Cause.** Its edges ended at the proxy, but the way onward that it gave the judge followed the proxy's own hops.

**Fix.** Both go by one test of whether the proxy took any flow of the hop.

**Test.** `TestCallsThatAProxyRefusedAreNoOutageOfItsNewBackend` in `internal/tools/recompute/rejudge`.
