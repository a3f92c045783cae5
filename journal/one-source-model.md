# One model of a source

## The problem

Release 0.2.0 worked out progress twice, in the flow logs and in control, with a special case for each situation. Tried from
outside, it stopped or misled in the places where the two differed or a case was missing. Each row is now a test in
`test/finality`, which was also run on 0.2.0 (2c14773). Both ran whole clusters in virtual time, with default settings.

| Incident | 0.2.0 | Now |
|---|---|---|
| 2,000 probes live a day each, for 40 minutes | Finality 29 min 49 s behind, and sliding | At most 5 min 10 s |
| One probe of five is removed | Still held after 7 minutes | Held for 5 minutes |
| A restore, under a probe that states nothing | Still held after 6 minutes | Held for 5 minutes, with `flows_lost` |
| 80 probes report losses in different windows | 7 get a notice | All do |
| A node stalls for 4 s, or one lease request takes 1.8 s | `clock_skew` | No notice |

## Decisions

**One type for both kinds of source.** `progress.Source` hears requests, and its owner says only what it can know: whether a
request is a first copy, and which times follow no missing `seq`. One difference stayed, on purpose. After an outage control
pauses inference, and a flow log pauses closing. Pausing inferred flow progress as well would stop settling once the lease
sources have ended, as in an import, and settling is what frees a full disk.

**A shared fault is judged by when sources got stuck.**

| Option | Why not |
|---|---|
| Count all that are stuck, as before | An hour's ordinary losses are 4% of 2,000 probes, so the wait never ends. |
| Leave out those that were passed over | Right until one real shared fault. The 83 probes that vanish in its hour then keep the next hour going. |
| **Also count only onsets within 5 minutes** | Chosen. Logs report a histogram by age, which the leader sums and does not log. |

**A log marks the windows that it closes without a source.** Control used to, from reports. A probe that came back between the
closing and the next report left no notice.

**A notice stays in its log until a view has it.** A longer list would only have moved the limit: the old one also left out notices
on windows that had been final for 100 s. Where a list is full it now blurs, and only its older half, so that a month of probe
restarts does not smear the windows that live answers show.

**A gap between runs is noted as its windows close.** Notices are for good, and batches come in any order, so a gap that is seen
at once may be filled a moment later. Waiting alone would leave a false all-clear for two minutes, so open gaps travel in reports
and are never stored. The first plan let a run vouch up to its newest flow. But a probe that states progress holds flows from
before that, so one that dies vouches only to its statement.

**A passed-over probe is retired after an hour.** A day of `sources_silent` on every live answer teaches people to skip it. The
price: a probe that is cut off for longer is not warned of until it returns, when its windows get their notice.

**Delays vary, and a clock's error does not.** The [earlier rule](slow-clocks.md) waited 5 s or 30 s for a batch in time, and judged
each lease request alone. Longer timers would only have needed a longer queue. Now a node leaves out slow readings just after it
has stalled, offsets that vary by over a tenth must go on for 5 minutes, and leases share the rule. On three real nodes that were
overloaded on three cores, and each stopped for 2.5 s, 0.2.0 raised `clock_skew` for the scheduler and this did not (one run each).
A steady slow clock is now noticed in 2 to 4 s, where one that had been right took 30 s.

**A large listing is the sender's to order.** The cluster can't know that more requests are coming, and inferring progress is part
of the contract. A listing that is sent oldest first can't be overtaken.

## Upgrades

A batch's verdict is decided as it is applied, so old entries keep their rules. The trap is that replicas start from different
snapshots. Whatever new state one builds while it replays, another lacks, and they would later close different windows. So the
first new entry works all of it out again, from what the old release stored.

As a check, 0.2.0 applied 900,000 random flow-log entries and 41,000 control entries, and recorded each verdict and watermark. Today's code
gave the same, both from the start and from 0.2.0's snapshots along the way.

Old clusters have no record of when they were watching. Taking all their history as watched would have kept the false all-clear
for 30 days, and taking none would warn on every old range. So the control leader asks the shards once, by bisection, which hours
have flows.

## Fine points of a source's runs

With `leasemap sources` you can declare a source, so that it is awaited before its first request, and retire one that is gone.
An ended or retired source is awaited again if it sends something that takes it further, and a stray repeat does not bring it
back. It then has only the progress that it has stated, or that can be inferred. If it is declared again, it starts afresh, with no progress,
and nothing that an ended run has sent can end it.

**Requests may be delayed** past later ones. A `last` is ignored if its `complete_before` or `now` is behind what the source has sent
since, unless it is the first of its run. So repeat your last statement in it. If you don't, a lease source that has never ended does so once it has been quiet for a minute. Unless its `clock` is in time, such a `last` first gets 503 for 3 s, since only a sender that is still there sends it again. A lease request may also name its `run`, which is
new each time the sender starts or goes on after `last`, as the Go client's do. Then nothing that an ended run sent can end the source
again or bring it back, and a new run is awaited at once, whatever it states. Runs follow each other as they were first heard, unless
their `clock`s show that all of one's requests were delayed, and that another has been at work since. A new run whose `clock` is behind
looks like that, so while another is at work it gets 503 for its first 3 s, by the cluster's clock and by its own unless it repeats a request unchanged. One with `clock_slow` is taken at once. With no `run`,
an ended source is back only when it passes its newest time, or states more with a `clock` that is in time. Once it has ended, two requests are
refused with 400, since they can't be told from delayed ones: a `last` with no time while it is back, and a `relist` or another cluster's
`cluster_id` while it is not. They are taken if they have a `run`, a `clock` later than that end's, a new event, or a later time than any before.

A flow source's `last` may overlap another of its runs that has not ended. That run then holds its own windows until it has been quiet for 5 minutes,
unless a `clock` that was in time shows it to be the earlier one.

**The cluster can't know of batches after the last that it has.** Send `last` in a heartbeat only once the run's newest batch is
acknowledged. If you state no progress, wait for that before you send a new run's flows too.

### Flows that never come

Each of these puts `flows_lost` on the windows that it may affect.

| Cause | Windows |
|---|---|
| A request has `lost` | From where the source had got, to this request's newest time or, if later and it is not the `last`, its `clock`. For a batch with no flows, from the source's progress. For a heartbeat, from its `watching_since` if that is earlier, and not the run's start. |
| A `seq` has been missing for 5 minutes | From the source's progress as the next batch came, to that batch's newest time. |
| No run of a source watched some time | That time, whatever `complete_before` says. It counts from the cluster's start, for a probe that was announced in the first 5 minutes as older than the cluster. |

**A missing `seq`** is passed over, so that inferred progress and `last` go on. The wait starts again whenever one of the same
gap's batches arrives, when the gap before it closes, or when another run of the source brings an older batch. So a backlog
that drains oldest first may take any time. Its source is not stuck meanwhile, as long as it sends new batches. A batch that comes afterwards still counts if its windows are open.
A cluster that was [restored](../docs/backups.md#restoring) lacks every run's first batches, and treats them the same way.

**A run watches** from its `watching_since`, or else from its first flow or statement, whichever is earlier. It watches until:

| The run | Until |
|---|---|
| states no progress | Its newest flow |
| states progress, and stops without `last` | Its last statement, since it may have held flows that are older than its newest |
| ends with `last` | The later of the two |

So give `run` and `watching_since` in heartbeats too; one with neither watches for no run. A gap shows at once, and can still be
filled by either run's batches until its windows close. A source that has been stopped for 25 hours is forgotten, with its runs.

A live run watches no time before the cluster began, until its first batch shows that no other cluster had those flows.
Once requests are acknowledged, give the latest time in them as `watching_since`, as the Go client does. A cluster keeps the least, so only
one that never got those requests leaves that time unwatched. One that the run comes back to marks it `flows_lost`.
So does one under 25 hours old that never gets a run's first batch, from its own start until that `watching_since`: the run may have moved to it late.
If under 8 batches are missing, that time begins no earlier than the run's announcement, or the end of its source's previous run.

**A blind probe** knows that it is missing calls, and can't count them. Its requests give the reason in `blind`. The windows
since its previous request get `probe_blind` with that reason, which `leasemap sources` also shows.

### Watched time

Answers warn of time in which the cluster [had no flow source](../docs/answers.md#time-that-was-not-watched). A window was watched if a
run was watching in any part of it, or a source's heartbeats spanned it, and it had not yet closed. That holds for imports and
replays as well, in their own event times. A source that has not ended counts as watching up to the present, until it is silent.

Backups carry this record. The cluster keeps 4,320 separate spans, and forgets the oldest beyond that. Releases up to 0.2.0 kept
none, so it is worked out once from their history, in the first seconds after the upgrade. An hour with flows then counts as
watched, from its first flow if the hour before it had none.
