# probe-22: a NodePort sent calls to the next tenant of an old pod's address

**Found by** a tester, as probe-22.

**Showed.** Of 1,000 calls to `search`, 4 were final on `payments`, which took each old pod's address 0.3 s after its last call.

**Cause.** As [agents-8](agents-8.md). The borrowed backend had left by the call's own time.

**Fix.** A call goes to the backend of its own connection. The script gives 1,000 to `search`.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestEachCallOfOneSecondGoesToItsOwnBackend` in `agent/internal/probe`. `TestNodePortIsExactWhileAddressesChangeHands` in `agent/cmd/leasemap-agent` does it with real kube-proxy in both modes, but the old code passed that in both of its two runs.
