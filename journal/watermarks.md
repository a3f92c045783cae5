# Watermarks: recomputed on every entry, and confirmed by a round of reports

## The problem

Flow sources live in the flow logs, and control sees only each log's summary, up to a second
old. Lease sources live in control. Watermarks must never pass a source, must not move on a
timer alone, and must follow a replay of old data within a second or two.

## Decisions

**Time is in the log.** The leader logs the cluster's clock, and lease requests carry the
clock of their arrival. The core has no clock, and recomputes all four watermarks after each
entry. With 64 logs a report costs 4.5 µs to apply and publish, allocates 1.7 KB and takes 369
bytes with three named sources (`go test -bench Report ./internal/leases/control`, shared AMD EPYC
VM). At 128 reports a second that is under 0.1% of a core, so nothing is incremental.

**A round before closing.** Log A acknowledges a probe that is far behind. A's last report,
still in flight, says that it has no sources, and B's says that its own are far ahead. Each log
clamps its own closing, so no final window is wrong. But B would close, and a new probe there
would get 202 for a window that A's probe was supposed to hold. Waiting for one more report
from each log is not enough, since the one in flight counts. So a report names the control
position that its log had seen, and what the flow sources allow counts only once every log has
reported from after it. That costs one report interval, in parallel with settling.

**An outage is a gap in the ticks,** over 2 s, which is twice the idle interval. A lease request
can be applied before the first tick after an outage, and would move inferred progress by the
whole gap. So a request that arrives over 2 s after the last tick stops inference until the next.

**Refused flows do not pause lease progress.** The first version paused it after any refusal.
But leases are still taken then, and raw flows are deleted only once settled, so a pause keeps a
full disk full. Refusing logs hold closing only, and keep account of their own pauses.

**A source that has left returns only by getting further.** Lease requests have no sequence
number, and a lease source never expires. A delayed repeat after `last` would otherwise hold
settling for ever.

**The clock may be set back.** Keeping the greatest clock seen would, after a jump forward and
back, let closing run with no delay. Steps back of under 2 s are ignored as the difference
between leaders, and larger ones are followed.

**Notices blur.** They are merged ranges, at most 512. With 20,000 probes on one bad time
server, exact notices would be a large copy on each report. Merging drops names first and
precision second, and never unmarks a window.

**Slots start on the founding logs.** The first version used the roster's count at the first
tick. Reading the flow log's code showed that a node joining before that tick would have left
control and the logs with different slot maps.

## Checks

Incident tests cover each rule. A seeded test mixes all kinds of entry, checks after each that
the watermarks are ordered and never retreat, and compares a replica that restores at random
points byte for byte. Five planted faults, the round and the early request among them, each
failed a test.
