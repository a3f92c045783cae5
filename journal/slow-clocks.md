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

The pattern rule stays for senders that don't measure, with its gap.
