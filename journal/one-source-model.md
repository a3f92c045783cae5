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
