# fronts-7: at such a front, a healthy backend's callers are hit (new)

**Found by** a tester, as fronts-7.

**Showed.** Wrong answer (A14). The gateway's relays are rejected only on orders' port, and orders is unready. app, all of whose calls reach search, is `hit`, and has `leasemap_edge_hit`. 7dcf193 and 0.4.0 list the row for search, but hit nobody. Control: a front each.

**Cause.** `findBehind` takes the edges to every backend; ports and readiness are looked at only for machines.

**Fix.** A rejected relay carries only the edges to the backends of the ports on which it failed, as in [fronts-6](fronts-6.md).

**Cost.** Where raw flows are gone or can't all be read, the other ports' callers are still hit, with `samples_missing`.

**Test.** `TestARelayAtASharedFrontHitsOnlyTheCallersOfItsPort` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.
