# admin-9: a retired static source's leases held for ever

**Found by** a tester, as admin-9.

**Showed.** A call from a listed address, after the source was stopped and retired, was final as the old service.

**Cause.** Retiring released only the leases that are until released. A line's is not, so that another source may take its address, and nor is a load balancer's.

**Fix.** The agents send `release_on_retire`, and retiring such a source releases all leases that only it has sent. Doing so for every source was rejected: an import's leases, and those sent by hand, are meant to outlast their source.

**Cost.** A field in the request, the log entry and the source's state. A source that last ran as release 0.4.0 keeps such leases when retired, so run it once with this release first.

**Test.** `TestRetiringReleasesPlainLeasesOnlyIfTheSourceAskedForThat` in `internal/leases/control`, and `TestOnlyAMapThatKnowsTheFieldIsAskedToReleaseOnRetiring` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
