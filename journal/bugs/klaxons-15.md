# klaxons-15: an expected failure with a port still paged at a virtual IP, and moved the page at a gateway

**Found by** a tester, as klaxons-15.

**Showed.** `expected add prometheus '*batch-*:9090'` left the page of calls that a Service rejected. At a gateway, the backend paged in its place.

**Cause.** Rejected calls had no port, so only a declaration with none covered them.

**Fix.** Their victim has the backend's port by the route, or the port that was dialled at the middlebox. These make no port dark or closed, since a route may change and good calls at a virtual IP show no port. They only keep callers that have not failed from [ending the outage](relays-4.md).

**Cost.** A declaration for a virtual IP needs its backend's port, if the route names one that differs.

**Test.** `TestAnOutageAtAVirtualIPHasThePortThatItsCallsWereFor` in `internal/outage`.
