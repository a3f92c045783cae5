# kube-22: a busy caller's calls to a Service with no backend vanished

**Found by** a tester, as kube-22.

**Showed.** 30 failed calls to `pay` were hidden by two connections a second to an outside database.

**Cause.** Any connection that began within a second, to any address, was taken to be the socket's call.

**Fix.** A connection to an address that is no pod or node can only have been reported by the caller's own node, so it must follow the socket event at once. Where the only candidate is not known to be a backend, the call is neither failed nor dismissed: it is counted in a note, and the file's windows get `flows_lost`.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release. A capture in which Cilium's rate limit hid a socket event may get that notice though it lacks nothing.

**Test.** `TestOtherConnectionsDoNotHideACallWithNoBackend` in `internal/tools/records`, which fails without the fix.

**Later.** [Cilium never sends this event for a refused call](../capture-coverage.md). The calls are still counted at the Service, but not as failed: `TestCallsThatOnlySocketEventsShowAreCountedAndNotFailed`.

The tester's script wants them failed, and so still fails. A reviewer who did not make that choice found the answer honest and the script wrong. It has [a replacement](../changed-tests.md#testers-scripts-that-were-wrong).
