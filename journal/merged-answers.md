# Answers for the whole fleet

## The problem

With a cluster in each region, a caller in another region was missing from an answer, with no warning. Each region has its own ids for
names, its own routes and its own watermarks, and they are up to 135 ms apart. An answer must sum by name before any limit, must not dilute one region's
outage, and must come within a second. New views were being written at the same time, so merging could not be code in each.

Reading the engine showed the difficulty. A healthy question is one reading of the shards. A question about an outage is ten or more that depend
on each other: stops, attempts at fronts, spells, earlier rates. At 135 ms each, that is over a second just when it matters.

## Options

Only the last was built. The others were rejected by reading the code, so they have no numbers.

| Option | Why not |
|---|---|
| Merge whole answers as JSON | Every view needs its own merge. A blast radius needs the merged graph, and a comparison must sum first, or a failover reads as a fall and a rise. With no limit, 440,000 edges are about 100 MB a region |
| Treat regions as shards, and run the whole engine over their parts | It needs no code for a view, but every dependent reading becomes a round trip. The engine also needs routes, which differ by region under one name |
| Give the asker an id for each region and name | Verdicts are right by themselves, but every list must be merged again on the way out, and the rounds remain |
| Have each region rehearse the question, and send all that it read | It does each question's work twice, and the asker still needs every region's routes at once |
| **Merge sums beneath the engine, and judge where the flows are** | |

## What was built

`Engine.read` is the seam. In a region it asks every region, itself included, and returns their parts under the ids of a directory that has
one id for each name. Views sum, rank and limit as before. `Part.Rename` goes by the types of a part's lists, so new lists and counts travel without code here.

Whatever needs routes or many readings runs in the region that has counted the flows, and comes back in the same round: failures, labels, stops, warnings, and the
end of the range. A region's table has [an id for each region's copy of a service](copied-leases.md), so its ordinary judge already works by pairs of regions.
That is why a pair can have several failing rows. Joining them would bring the dilution back.

A second round asks what no region can tell alone, all at once: who stopped at another's middlebox, which of another's relays carry these edges, who is behind an
asked middlebox, and what another's proxy has refused. A blast radius reads the whole graph beside its first round.

A region's failures are sent as the API's rows. The judge's own types have pointers and maps, and were being rewritten.

## Reach

A deadline can't tell a slow answer from a dead region, so replies decide. Heartbeats go to every address once a second, and each 100 ms while a question
waits. A steady 200 ms would be simpler, but is 45 requests a second from each node of four regions, with nobody asking.

At first an address was silent once any heartbeat had been unanswered for 380 ms, and all its calls were then cancelled. With 2,000 pages open on six cores, 97% of answers were
partial, and each cancelled call closed its connection: 900 new ones a second. Tests on a busy machine met it too. Now:

- Any reply counts, so a node that is answering questions is never silent.
- The 420 ms run only while a question waits. A heartbeat that is late while nobody asks costs nothing, and the price is that the first question within 3 s of a cut waits.
- Time for which the asker itself has stalled does not count. The reply may be in its socket.
- A call that is given up stays open for 2 s, so a late reply keeps its connection, and is used if it is the first.

Calls on one connection, by HTTP/2, were not built: a lost packet would hold up the heartbeats with them. The 2,000 pages were not run again.

The first version shared its connections with questions. A burst of those can leave a heartbeat a new TLS connection, and three round trips of 135 ms are
over 380. Heartbeats now have their own.

Shares pass gates of their own. A heavy question holds its slot while it waits, so two regions with one slot each would wait for each other.

## Measured

Four regions of three nodes, 12, 70 and 135 ms from the asker, on one machine whose load average was 50 on 32 cores. Each had 60,000 containers, 5,000 services and 25,000 flows a second, 2% of them
to any region. Five runs of each question, least to most:

| Question | ms | Rounds |
|---|---|---|
| Callers of a healthy service; of one that is failing in one region | 140 to 151; 142 to 150 | 1. The second now [takes 2](kept-view.md#a-failing-rows-id-across-regions) |
| Callers of a service with 5,000 of them | 187 to 229 | 1 |
| Callers behind a failing gateway; a service's callees; a series | 283 to 291; 288 to 305; 282 to 288 | 2 |
| Explain | 374 to 566 | 2 |
| Blast radius | 146 to 843 | 1 or 2 |
| All edges; all changes | 602 to 1,040; 790 to 943 | 1; 2 |
| The first four questions after a cut, three cuts | 385 to 447, 76 to 85, then 2 or less | |

Nothing was measured at the full load.

## The check

`TestEveryRegionAnswersWithTheSumOfAllRegionsRecomputations` runs three regions as processes, through a cut and the loss of control's leaders. Each row and each of its
pairs of regions must equal the sum of the regions' recomputations, under ten filters. Two planted faults each failed it: parts left unsorted after renaming, and a name that was not looked up in one region.

## Where regions differ

The check gives all regions the same settings, and backends beside their gateways. Runs without that found five wrong answers.

| What differed | The wrong answer | Now | Rejected |
|---|---|---|---|
| A gateway's route led to a backend in another region | Nothing but the gateway called that region | The route's callers are possible callers there. It is read in the second round. [Later](across-regions.md) they became edges if all relays agree | Moving the edge to that region. A gateway that relays to both can't say whose calls went where |
| One region kept a time only by the hour | The range was the hour, but had 5 of another region's 60 flows | The question is asked again for the widest range | Calling it partial, which hides data that is there |
| An IP was in another region's network | `whois` gave the asked region's `0.0.0.0/0` | Each region is asked, unless the IP is in one's ranges | Copying networks' leases, which no flow needs |
| A region was retired, and came back | Answers were final without its callers | They are partial while its heartbeats arrive | Going by the peers that still list it, which says nothing of whether it runs |
| A node started during a cut | The lost region's watermarks were the epoch | The follower logs them as they move. They can be one round of copying behind a heartbeat's | Asking the other nodes, which fails when all restart |
