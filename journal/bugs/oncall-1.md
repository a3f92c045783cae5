# oncall-1: a crashed service behind a gateway's route looked healthy

**Found by** a tester, as oncall-1.

**Showed.** All of a service's addresses were released, or its gateway stopped trying. Its callers had their full rate, no failure, no warning and no page.

**Cause.** A route takes an edge to its backend whether or not the call got there, and only relays that exist were judged.

**Fix.** An edge whose last relay has had no flow through five final windows of its own has `unrelayed_since`. Its caller is hit, the answer warns, and `LeasemapCallsNotRelayed` pages. Only final windows count, since a redeploy's late leases hide a relay too. The relay must have kept up with its edges before, so a gateway with no probe, or a pool that is seen only as it reconnects, pages nobody.

**Found on the way.** The generated incidents showed that the hand-written encoder of answers left the new field out. A tester then stopped a gateway's probe cleanly, which leaves no notice, and its healthy backend paged. That history has the same flows as one in which a gateway gives up on its only backend. So a middlebox with no flows at all gives only the warning if [a flow source stopped then](pagers-7.md) (`TestAGatewayWhoseProbeMayHaveStoppedGivesAWarningAndHitsNobody`).

**Cost.** The verdict comes about 2.5 minutes after the crash, and not during a lease stall. It lasts for a day. An answer with an edge whose relay is silent takes up to three more readings. A gateway that begins to answer every call from its cache looks the same as one that has given up.

**Test.** `TestCallersAreHitOnceTheirRelayHasStoppedThroughFinalWindows` in `internal/query` and `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`. Each fails without the fix.
