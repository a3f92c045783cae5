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

## Fine points of a watermark in an answer

Both watermarks are whole windows, never move back, and read as the Unix epoch until they start. A node's status gives the furthest that it has given, for as long as the node keeps its disk; with an old or empty one it may give less, marked `stale` or `partial`, until it has caught up. An answer gives them as far as all the copies that it read have come, so it may trail an earlier one. A partial answer calls nothing final, so its `final_before` is no later than its `from`. They follow the [sources' progress](../docs/finality.md) in event time; no timer alone moves them. Old data can be replayed at any speed under the same rules.

## Fine points of settling, closing and late records

### Settling

Windows settle as far as the slowest lease source, and never past the cluster's clock.

- There must be at least one lease source. Retired ones don't count. But if all have ended or been retired and a [disk is full](../docs/operating.md#disks), the stored flows settle.
- A lease source never expires, though it is listed as `silent` after a minute. If one is down, no window settles until it returns or you retire it.
  Flows outside its scope [get their final owners meanwhile](../docs/scopes.md). See also [While leases are missing](../docs/finality.md#sources).
- Retiring a source releases its `until_released` leases and routes, at its progress, or the last that it had. Retiring it again releases those that it has sent since.
- When all lease sources have ended, settling goes to the latest of their ends or to the furthest flow source, whichever is later.
- A cluster takes 4,096 lease sources. Beyond that, a new one replaces one that has ended or was retired, or is refused.

**Two senders under one name.** One's progress would vouch for the other's events. So a lease request may name its `instance`,
and within a minute of one instance's last request, another is refused with 409. The source is then `contested`: answers warn,
and nothing settles until a minute after the last refusal, or until the refused instance takes over. Retiring the source frees
its name at once. A request with no `instance` is never refused for this. But for a minute after an earlier `run` is heard beside a later one, each run
holds settling at its own progress, unless it has sent `last` or been quiet for a minute.

### Closing

Each flow log takes 150,000 sources, or proportionally fewer on a node with under 4 GiB. Beyond that a new source gets 429, and holds nothing.

A window becomes final once it is closed to new flows. Closing:

- waits for settling, and for every flow source;
- never passes the furthest flow source, so with no probes nothing closes;
- stays 30 s behind the cluster's clock, so that a new probe has time to report;
- waits while sources [move between nodes](../docs/operating.md#growing-and-shrinking).

### Silent probes

| A flow source's progress has stood still for | It is |
|---|---|
| 2.5 minutes | Stuck. It is still awaited, and counts towards a shared fault. |
| 5 minutes | `silent`, and passed over, unless there is a shared fault or it was stuck during one. Windows that close without it get `sources_silent`. |
| An hour, or `silence` if that is longer | Passed over in any case. |
| An hour since it was passed over | `retired`, which ends its warning, if the lease of its machine's address has ended too. If it does come back, the windows since then get the notice. Any other stays `silent`, and marks every window, until it returns, you retire it, or its last flows leave history. |

A probe whose slow clock keeps it over 5 minutes behind the closed windows counts as standing still.

**Two probes under one name** are known once each has sent a time from after the other was first heard. Each run then holds its own windows, until
it has stood still for 5 minutes. For an hour after that, the windows that close without it get `sources_silent`.

An [import](../docs/importing.md)'s sources, whose names start with `import-` and whose `run` is `file`, are never passed over, and count towards no shared fault.

A *shared fault* is over 1% of the sources, and at least three, that got stuck within the same 5 minutes. Sources that were
passed over earlier don't count. So machines that go one at a time keep finality about 5 minutes behind, and a probe that sends
`last` as it stops costs nothing. Onsets are compared in steps of 30 s, so ones that are 5.5 minutes apart may count as together.
A source that was stuck during a shared fault keeps its hour when the others return, and its missing `seq`s are awaited while it is away.

### Outages

Time in which ingest was down or refusing never counts against a source: every wait on this page leaves it out. Closing waits
during an outage, and afterwards for as long again, up to 5 minutes, so that backlogs get in first. If lease ingest was down for
over 2 s, inferred lease progress pauses in the same way. It does not pause when only flows were refused: leases were still
taken, and settling is what frees a full disk. A node that refuses requests for want of memory for their bodies starts the same pauses, unless those bodies stall too.
A flow log whose leader has had no news of control for 5 s is in an outage too, since the other side may be refusing its sources.

**Full disks** may need windows to close. So while ingest refuses for want of disk or memory, closing goes on as far as the sources allow, but not past
what a refused sender may have. A refusal holds its windows for once or twice `outage-pause`, and at least 30 s. A flow log's new leader first waits as long.
The same goes for a log whose backlogs have waited for a minute. If [its memory is tight](bugs/held-finality-fills-memory.md) too, both waits are only 30 s.

**A partition.** A node that the cluster does not hear may still be running, and refusing the probes that can reach no other. So may one
that is over 10 s behind it, as with a hung disk, which counts as having just gone for as long as it still passes batches on. A
source that has not advanced since a node went is awaited until 5 minutes after that node's return, or for an hour. A probe that starts
there is unknown to the cluster. For its sake, while a node's machine neither takes connections nor refuses them, and no other node passes frames on to it, no window closes
from just before that began. This lasts up to 5 minutes from the cut, whoever leads, and for 30 s after the machine is back. A node that is only stopped or
paused does not cause it, and nor does a cut behind a proxy that still answers or a firewall that rejects. But answers warn with `sources_behind`
while any node that was not drained has been silent for between 15 s and 5 minutes. `leasemap status` names this wait and the node.

**A new or restored cluster** closes nothing for 5 minutes if it finds that it replaces another, so that every probe's spool gets in. It knows
by a run that sends a `clock` that is right, and lacks its `seq` 1. The run must also have watched since over 30 s before the cluster
began, or have sent a later batch and watched since any time before, or lack its first 8 batches.

A stream that waits over a second for credit is an outage for its own source only, and for any that share its
[slot](../docs/formats/batch.md#finding-the-leader). No window closes past its oldest waiting flow until a few seconds after the wait, and
the time is not counted as silence. Earlier windows go on closing, and no pause follows.

### What comes too late

**Flows.** A batch with a flow in a closed window gets 202 `late`, with `closed_before`. Its flows from that time on are
acknowledged, and count as usual. The earlier ones go, once, into a replicated ledger, and are attributed at their own times.
Answers show them under `late`, and they are in no total. Where history keeps only hours, a late hop into a proxy is followed on
the evidence of its hour.

For at least 25 hours, a repeat gets the same `closed_before`, or `duplicate` if the first copy came in time. But once its windows are final, it
gets 409 if it can no longer be compared with that copy. Each flow log keeps the checksums of half a million final batches, of about the last hundred of each run, and of all imports. Releases up to 0.5.0 kept only a run's last few.
A batch that
release 0.2.0 answered as late is in the ledger as a whole, and its `closed_before` lies past all its flows.

**Lease events.** An event from before the settled time is acknowledged, and listed under `too_late` with an `effective_from`.
It keeps its own time for deciding which acquire is latest, but counts only for flows from `effective_from` on. So the old tenant
loses the address, and settled windows stay as they were. For example, with windows settled to 03:10:00:

| Event | Arrives | Owner |
|---|---|---|
| `cart-1` acquires at 03:00:00 | in time | `cart` from 03:00:00 |
| `search-1` acquires at 03:05:00 | too late | `search` from 03:10:00; the windows from 03:05:00 to then keep `cart`, and get a notice |

- The same goes for releases and routes.
- `effective_from` may be later than the `settled_before` of an answer, since leases are fixed before their corrections are applied.
- A repeat gets its first copy's verdict. An event that came in time is never too late when it is sent again.
- A request's own `complete_before` or `now` never makes its own events too late. It can make those of the next request too
  late, and so can its events' times. So send a large listing oldest first, and state no more than the time of the next event,
  as the Go client does.

**Out of range.** These refuse the whole request with 422:

| Code | Cause |
|---|---|
| `future_time` | A record's time, `now` or `complete_before` is over 60 s ahead of the cluster's clock. |
| `expired` | A record is older than all history, which reaches 30 days back from `final_before`, or a flow heartbeat's `clock` is. Or a flow request's `clock` is over an hour slow, and lies in final windows, as do all its flows; the present windows then get `flows_lost` and `probe_blind`. A repeat of a lease or route that is still in force is taken, however old. So is a removal of a route, or a route that its source replaced before all history, if the port has nothing older. To add an older lease, send it with a time inside history. |
