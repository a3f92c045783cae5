# pods-6: one Service over many bare pods slowed all leases more and more

**Found by** a tester, as pods-6.

**Showed.** A Service with 6 ports selected 4,000 pods that had no controller, and one was replaced each second. Within 4 minutes a new edge took over 30 s, and a node had over 900 MiB.

**Cause.** One claim listed all of a port's backends. Any change ended it and began another, so the map got two new records for each backend, and keeps those for its retention.

**Fix.** Each backend has its own claims. A port leads to at most 32 services, since the map also lists them all for each span of its history. Past that it has no route, and the Service gets the route to `*` that warns of `counted_elsewhere`.

**Cost.** Calls that are rejected at a Service over more than 32 services are listed only for the Service. The directory's format is now version 5.

**Test.** `TestBackendThatComesOrGoesRevisesNoOthersRoute` in `agent/internal/kube`, and `TestDirectoryOfVersion4OpensWhole`.
