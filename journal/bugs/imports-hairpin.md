# imports-hairpin: a pod that called itself through its Service got a second, unattributed call

**Found by** a tester, once, in a real capture.

**Showed.** The pod's call counted, and so did one from an address that nobody holds.

**Cause.** A pod can't receive a packet from its own address, so Cilium gives it the source 169.254.42.1. Hubble does not mark that translation.

**Fix.** A call from that address is its callee's own. So is one from another link-local address or from the Service, if the callee called a Service from the same port just then, and one from any address that is no pod's, if a reply shows that the callee was its own backend.

**Cost.** A capture with such a call that an earlier release imported needs `--skip-covered` to be imported again.

**Test.** `TestAPodThatCallsItselfThroughItsServiceMakesOneCall` in `internal/tools/records`. Its events are written for the test, and no real capture was at hand.
