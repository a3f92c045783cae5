# Which leases may be refused

## The problem

Release 0.2.0 took leases as fast as they came. In a replay at 1,000 times real speed, the flow logs fell
behind them, and it was still refusing flows 9 minutes after the load had stopped.

Refusing is dangerous, though. Events leave memory only when their windows are final, and finality
waits for leases.

## Options

| Refuse | Verdict |
|---|---|
| All events, past a bound on memory | Deadlock: the source that would free the memory is refused too. |
| Events far ahead of `final_before` | Deadlock for an import, which sends leases before flows. |
| Past a bound, sources far ahead of `settled_before` | Chosen. Settling needs no flow and no further event to catch up with what is fixed, and the slowest source is then let in. |

So the bound is not hard. One source with no flows behind it still gets a request in for each round of
settling, and memory grows until the flows come.

## Wrong guesses

- One bound of 2 million events for all. A replay then took 2.5 GiB on a starved machine, since each flow
  log keeps its own list of the changes that it has yet to apply. But a lower bound would refuse a source
  that is back from an hour's outage, while the present's flows wait for it. So the lower one, 750,000, holds
  only in a replay.
- Refusing was taken to bound memory. On a starved machine closing paused for minutes while settling went
  on, and a replay reached 3.7 GiB. Those leases could not be refused, since settling was waiting for them.
  So a crowded replay is now archived as it settles, and a probe that is behind pays with reads of the files.
- An import's named sources are ahead of the import's own hold, which ends only when they are all in.
  So a source that has ended is refused only for what passes by itself.

## Refusals

The node that takes a request decides, so refused events never reach the log. It logs a small entry in
their place, which pauses that source's inferred progress. Otherwise a later request could overtake the
refused one, and make it too late.

## Fine points of refusing events

A request with events gets 429, with `Retry-After`, while:

- old data is being replayed, and 750,000 events have yet to be taken in by some flow log, or to be written to the archive; or
- 8 million are in memory for windows that are not final. Each takes about 150 bytes. A source that has ended, as an
  import's do, is not held to this.

A source whose progress is under 10 minutes past `settled_before` is never refused for this, and nor is a heartbeat. So
only a source that is ahead has to wait. Its inferred progress pauses for as
long again as it was refused.

If closing waits for so long that half of those 8 million are in memory, and half of the memory is used, the settled ones are archived early. Flows of that time
then count more slowly.

A node also has only so much [room for leases](../docs/operating.md#room-for-leases), which on one with under 6 GiB may come first. Once that is taken, a source gets 429
while its progress is past the next window to settle. Leases that settling waits for are refused only when the table is full.
Progress is then still taken, and is inferred up to `slack` before the refused events.
