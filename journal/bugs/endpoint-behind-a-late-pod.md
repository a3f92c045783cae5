# An endpoint's calls went to a range while a pod that had left its address was still listed

**Found by** a random play on a real API server.

**Showed.** A pod exited, an outside endpoint got its address, and the exit was reported some seconds later. The endpoint's calls until then went to a wider range.

**Cause.** An endpoint that a pod holds was not claimed at all. The pod's lease then moved back, and left that time empty.

**Fix.** Such an endpoint is possible for as long as it is listed. The pod beats that while it is sure.

**Cost.** That time is unattributed.

**Test.** `TestEndpointAtTheAddressOfAPodWhoseExitIsReportedLateGoesToNoRange` in `agent/internal/kube`.
