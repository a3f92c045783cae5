# A slow clock, or a slow path

## The problem

A batch carries its sender's clock, and a source that is over a second off gets a notice. Release 0.1.0 compared that clock with the time at which the batch's entry was proposed, and forgave one slow batch after a good one. Stopping a node for 2.4 s while a probe with a right clock sent it four batches raised `clock_skew`.

One batch can't settle it: a delay and a slow clock give the same offset. Only a fast clock is certain.

## Options

| Option | Why not |
|---|---|
| Measure on arrival, and nothing more | Needed, but a batch also waits in the kernel and the network, where a stalled node can't see it. |
| Let the client time its round trips | Exact, but no help to JSON senders or to released clients. |
| Bound the stamp by the connection's last answer | A probe that sends every 10 s could then be 10 s slow unseen. |
| Let the leader decide in memory | A change of leader loses the doubt, just when delays happen. |
| **Measure on arrival, and keep a doubt in the log's state** | Chosen. |

Delays only ever make a clock look slower, so one batch in time clears all before it. That alone would also clear a clock that was wrong for a few seconds and then set. So a doubt whose offsets were steady stands: queues are not.

A stored offset is negative, and a sender's clock never is. That tells new entries from those of 0.1.0, which keep their rule, without a new kind of entry.

## The price, and what was left

The timers below gave false notices under load, and [a later rule](one-source-model.md) replaced them.

- The notice for a slow clock comes 5 to 30 s later than it did, on the same windows.
- A path that delays every batch by over a second for that long, while ingest is not refusing, still raises one.
- A clock that is slow for fewer than three batches, or for under 30 s on an uneven path, and is then set right, raises none.
- A lease request is still judged alone. Reading its body no longer counts, but a wait in the kernel or the network does.

## The cluster's own clock

A node took a peer's clock to have been read halfway through a round trip. With one packet in five lost, that put it up to 101 ms ahead, and one answer lacked a batch acknowledged 75 ms before its `as_of`.

Taking 350 ms off every `as_of` would have hidden this, and was not built. A node now takes the least that the peer's clock can be, and keeps its last sample unless a new one contradicts it (7bf8754). If every round trip is slow, its clock is behind by up to that long.

## Letting the sender measure

The fault test once found a window without its notice (old-9). Its record was not kept, but the rule has a plain gap that fits: if over a quarter of a slow clock's requests are delayed unevenly, and the clock is then set right, the next request clears the doubt. A node can't do better, since a queue that drains gives the same offsets.

So the option that was first turned down is now built beside the rule. Answers carry the cluster's clock. A reading only ages on its way, so one that is ahead of the reader's clock is proof, just as a request that is ahead proves a fast clock. The client moves the reading on by its monotonic clock, so streams need no new message. The log heeds `clock_slow` only on a request that also arrived late, so a stale flag marks nothing.

Two other ways were considered, and not built. Marking whenever the least delay over 30 s is too great would miss short spells, and blame right clocks in an overload. Taking `complete_before` as proof that an earlier batch had been answered would blame a sender that gives a batch up.

The pattern rule stays for senders that don't measure.

## A clock that contradicts its own flows

The fault test then met that gap with a record kept. Nine requests were 3 s slow, took 0.05 to 1.13 s, and the next was in time. The offsets said nothing, but the batches did: each had flows from 2.5 to 3 s after its own clock.

**A sender has a batch's flows, and those of every earlier `seq`, before it reads the clock for that batch.** Both travel unchanged, so no delay, retry or order of arrival puts such a flow after that clock.
A late request whose clock is over the tolerance behind one is proved slow, as if its sender had measured. Its own flows show a clock that differs from the one that dates them. An earlier `seq`'s show one that was set back.
The first node makes the first comparison, since a stall would discard the clock, and the log makes the second.

| Option | Result |
|---|---|
| Compare with the clock of the `seq` before | Not built. A retry reads the clock again, so a sound sender's clocks may fall as its seqs rise |
| Compare with `complete_before` | Not built. A retry raises it, and a last request may state a time to come |
| Take any earlier flow as proof | Blamed a right clock behind a queue in five of six trials, when its source had sent flows dated 30 s ahead. A flow that came before its time now proves nothing |
| Let a request in time end the proof | It may have overtaken slow ones. So a late request is still marked if it has flows from before that one came |

`TestABrieflySlowClockIsToldFromUnevenDelays` sends four batches a second to any node, delayed by up to 6 s and so out of order, with and without stalls. Before, none of its 18 slow spells got a notice. Now each of their windows does, and no window of 18 trials with a right clock.

**What is left.** A clock that is set back by less than the time between two batches, or while all that it sends is older than that step, contradicts nothing. Take one batch, with clock and flows at 0 s, that arrives at 3 s.
Either a right clock's batch took 3 s, or a slow clock's took none. The inputs are the same, and only the sender can tell, by the header. Lease requests have no `seq`, and get neither comparison.

A second reader refused to call this a limit, so old-9 stays a known issue. The two histories hold for that batch, but a window that is final with no notice claims the first of them.
And a lease request whose events lie after its own clock differs from both, with no `seq` needed to see that.

## Fine points of clocks

The cluster's clock is the median of its control nodes' clocks, so one wrong clock changes nothing. A node checks the time with most of them
before it answers a question or finds a request to be ahead of it, since its machine may have been suspended. If most of them are wrong together, as when they
resume without setting their clocks, so is the cluster, and right batches may get `future_time`. A node that ran meanwhile notices the lost time, and while it is up all answers are stale. Without one the nodes can't tell, so the commands, the Go client and the map also judge `as_of` by their own clock if the range is not final, and other readers should. Scrapes and `whois` have no such check. Attribution, though, trusts
the times that sources send. A request may carry its sender's `clock`; if that is over 1 s off, the windows of its records get
`clock_skew`. Flows and leases follow the same rules.

The clock is read as the request reaches its first node. A fast one is noticed at once. A slow one looks like a delay on the way,
and only the sender can tell the two apart. Each answer gives the cluster's clock in the header `Leasemap-Clock`. If that is over a
second ahead of the sender's clock as it reads the answer, the sender sets `clock_slow` in its requests. The agents and the Go client do
so. For other senders the cluster goes by the pattern of delays, and can miss a clock that is soon set right. The notice covers all the requests in doubt:

| Requests that seem slow | Notice |
|---|---|
| have `clock_slow` | At once |
| reach a node that has just stalled | Only if other requests show the clock to be slow |
| are followed by one in time | None |
| are over 1.5 s off, and three or more agree within 45 ms over 2 s | At once |
| agree within a tenth, or are over a minute off | After 30 s, unless it is a lone request from a clock that was right. For a source that has never been in time, sooner if their windows close |
| vary more than that, as delays in a queue do | Only if they go on for 5 minutes |

Requests also agree if three in four do, and the others came later still.
A path that delays every request by the same time, of over a second, can't be told from a slow clock.
