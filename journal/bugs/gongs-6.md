# gongs-6: a dead probe ended an outage whose caller was served on another machine

**Found by** a tester, as gongs-6.

**Showed.** web was blocked on one of two machines. That one's probe died, and the outage was final as recovered.

**Cause.** A path is a service, so the other machine's good calls were the victim's.

**Fix.** If a source goes silent no earlier than a paging outage's last failure, its members' later calls count only once they show failures again, or are more like all its earlier calls than like the good ones. The usual two minutes before the last failure were left out on purpose: a machine that dies takes its probe with it, and the calls to it fail for longer than that reports. A source that only trails does not count either, or a page would come back as it passed the outage's end.

**Cost.** If failed calls were tried again elsewhere, and any probe dies just as they end, the page stays until that probe is back or retired. A restore forgets the missing probe, as retiring it does.

**Found later.** At first any notice counted. In a fault run whose probes kept losing a flow, a mild outage then went on after `recompute` had ended it. Only a silent source counts now.

**Test.** `TestACallersMachinesThatWereServedAllAlongEndNoOutageWhoseProbeIsMissing` in `internal/outage`, and the generated stories, whose blocked callers may now have a second machine.
