# A change at the end of a range

## The problem

A comparison had only each range's average. A caller of 20 flows a second that stopped dead was in no list for 150 s, and then read "down 55%". A final range left out one that had stopped 100 s before its end.

## Options

| Option | Why, or why not |
|---|---|
| Search each pair's series for a change | Not built. The whole graph has 300,000 pairs |
| Use `latest`, the rate of the last two windows | Not built. It is a second reading that is optional, and that the whole graph lacks, so the list would depend on the question |
| **Use the counts of the last 30 s, and the set of windows with flows** | Chosen. Every row has both already |

The end is held to the same factor and the same test of chance as the average, and is sure under the same rule about open windows. A change that chance could give is not listed at all, since a short stretch has many. In the tests, the stopped caller is listed after 20 s. 105 pairs of random traffic gave no such change in 21 comparisons.

Chance assumes a steady rate, and a job that runs each minute has none. So the pair must have had no pause as long in either range, and the earlier one must not have ended in the same way. At first only pauses inside the earlier range counted, and a job of every 4 minutes was a sure change. A range of over 32 windows has no set of windows, and keeps only the second check. A caller with bursts can be listed there, so the change is never sure.

## Data that stops

With two nodes down, a short range lay wholly after the data's end. Its length was then taken from the clock, since one flow log may be behind while the others are not, and every caller had "perhaps vanished". Flows that are there still show a new pair or a rise. Their absence now shows nothing unless the data covers a window of the range, and all shards answered.

## Fine points of a comparison

A comparison sums each pair's flows over both ranges, by whatever path, does the same apart for its [requests](../docs/access-logs.md#requests-in-each-view), and uses only the watched time of each. If either range was not watched at all, nothing is compared. A pair is *sharply changed* if its rate moved by the factor, 2 by default, and the higher rate comes to at least 20 flows. Failed flows never make a range the busier one, so a victim's retries are under `failing` and are no surge. When an edge comes to end at a proxy, one pair has vanished and another is new. But among the callers of a proxy that has stopped relaying, one that calls it at about its old rate is not new.

A small pair can double by chance. So a rise or fall is sure only if its two counts are five standard deviations from one steady rate, as 150 flows against 75 are, or 25 against 1. Calls that come in bursts must be as far beyond the pair's own variation from one point of its series to the next, which is checked for the largest 5,000 changes or more. The others are doubtful. So is a pair that is new or gone by too few flows for that, if it also called in the eight days before both ranges, and under 15 flows were due in the range that lacks it. So is a job that has twice paused, in those days, for as long as that range.

An average hides a fresh change. So a pair is also sharply changed if the rate of its last 30 s, or of all the time since its last flow, differs from the earlier rate by the factor and beyond chance. It then has `end_rate`. This leaves out a pair that calls in bursts: one whose earlier range ended in the same way or, in ranges of up to 5 minutes, has had as long a pause. In longer ranges pauses are not known, so such a change is doubtful.

Late leases can move any flow of an open window to another pair. So a change is *sure* only if no such move could undo it, and the rest are listed and counted under `doubtful`.

| Change | Is sure if |
|---|---|
| New, or up | The range's settled flows alone are enough for it, and the earlier range has no open windows |
| Gone, or down | The earlier range's settled flows alone are enough for it, and the range has no open windows, and none that a probe has yet to send |

A live range always ends in open windows, so its falls are doubtful. Those that the settled windows show too have `in_settled`, and come first. To rule out late leases, end the range at `settled_before`.

Where a range was only partly watched, two more rules apply. Its rates get a margin of one window, since probes don't all start at once. And a pair's absence from it is doubtful unless three flows were due. A partial answer has no sure changes. Nor has a pair whose quieter range has late or uncounted calls of it, also at a front or among its proxy's relays. No fall is listed if some of the range could not be read, or if the data stops before its first window is over.
