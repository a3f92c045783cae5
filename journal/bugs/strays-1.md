# strays-1: time that went to nobody went to a range

**Found by** a tester, on a real API server.

**Showed.** Two pods were deleted by force. The calls of one were final under the name of a static `10.0.0.0/8`, or of a Service of another cluster that listed the pod as an endpoint.

**Cause.** The source only released such time, and the map gives an address with no claim to whatever else has it. Gaps between tenants did the same.

**Fix.** Any time in which a pod may have had an address, and that nobody owns, is leased to two *blanks*. Only a range can be leased to `(unattributed)`.

**Cost.** Up to five more events for each such time. No blank begins before the stated progress, so the long-past first seconds of a first listing have none.

**Test.** `TestTimeThatGoesToNobodyIsKeptFromRanges` in `agent/internal/kube`.
