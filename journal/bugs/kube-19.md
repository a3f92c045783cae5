# kube-19: another call from its port swallowed a call to a Service

**Found by** a tester, as kube-19.

**Showed.** A dropped call to `pay` vanished because its source port was used for `db` 12 s later.

**Cause.** Any call from that port within a window or two was taken for the other side of the translation.

**Fix.** Two views are joined only if they can be of the same packets: they begin together, or both are of a connection that was already open. A call that was only ever dropped at the Service is joined to none.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release.

**Test.** `TestAnotherCallFromItsPortDoesNotSwallowACallToAService` in `internal/tools/records`, which fails without the fix.
