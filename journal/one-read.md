# An answer's rows count its own edges

## The problem

The fault tests broke `failing-agrees` now and then: a row at a proxy had 134 failures of 1,577 where its edges had 132 of 1,567, and edges with 1 of 10 had no row.

An edge into a proxy or a front is cut into periods if its candidate targets changed. Those pieces were read again, and replaced the edge. They differed from it for four reasons:

- Flows came between the reads.
- A late lease or the proxy's first hop of a window took flows to another way.
- The second read failed.
- A proxy with parked hops is followed on its habits, which are taken from the windows up to the range's end. So one window's parked flows can get through in a short range and end at the proxy in a longer one.
  A kept record showed the same wrong answer four times in 15 s. That ended the first guess, that only a race was at fault.

## Options

| Option | Why not |
|---|---|
| Have the first read give a row for each window | Any plain service may be a front, and windows stay open for hours while flows are parked. Every question would pay for a rare case |
| Ask the whole question again, with the cuts | The second answer can need other cuts, so it need not end |
| Replace the answer's edges by the pieces | A flow that changed its way between the reads would count twice, or not at all |
| Use the pieces only if they add up | Under live traffic they seldom do, so an outage would flap between its target and several |
| **Share out the edge's own flows by the pieces** | Chosen |

Each period, oldest first, takes no more than the second read shows there and no more than the edge has left. What no period shows gets the candidates of every period that is not final, as uncertain.
So the rows add up to the edge by construction, and no target is given a flow that no read showed for it. It takes the same reads as before.

`TestRowsShareOutTheAnswersOwnFailuresWhileTargetsAndCountsChange` adds and removes flows before every read, and fails some reads. The earlier code gave over 700 wrong rows and edges there.

## The check

It took the number of an edge's sets of targets from the recomputation, though an open window's owners may differ from that, and allowed one more while flows were parked.
It now takes that number only for final windows, and counts the edge's other windows. An edge within one window is held to an exact row, parked or not.

## Other checks that could fail a correct cluster

They were found by reading, and by runs whose readers asked 12 times as often, at load averages of 70 to 330 on 32 cores.

| Check | Its mistake | Now |
|---|---|---|
| `no-false-warning` (seen once) | It gave a cluster 5 s from the run's start to hear of a probe, though a slow start can take most of that | 5 s from the first probe's acknowledgement |
| `awaited` | Its 10 s included time in which all nodes were down. Sources that fell silent just before that were listed after 9 to 11.5 s, and were excused only by an earlier gap | In one cluster, time in which no lease request was taken does not count |
| `only-doubt-parked` | It knew only from answers who was passed over, and a source can be so between two answers | Also from the length of its silence |
| The planted faults | Some spoilt only 4 of the sampled answers, so a sample could have none | The whole record is tried next |
| The plant of a late flow | It needed a silence of 30 s, which a quick run lacks | It closes just the first parked window |
| The plant of a source that is not awaited | Sources sent nothing while the run waited to start, so they were due only after up to 29 s. One run had about 3 s of such answers | They keep sending |
