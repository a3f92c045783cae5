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
