# Judging each outage once

## The problem

A verdict was a search that each question ran over its own range. So an outage's start moved with the range, victims that gave up vanished,
one question could cost 1.5 CPU-seconds, and the search did not fit in two rounds between regions.

## The choice

`outage.Step` takes one service's state and one window, and returns the next state and the outages that ended. It changes neither argument.
A stage can keep the state of each open window and run again from the one that a late lease changed, so a retraction needs no code.
`outage.Rank` works out severity and roots on asking, since expected failures can change at any time.

| Question | Rule |
|---|---|
| Is it an outage? | Some latest stretch of a path, or of the sum of the paths that are in none, has 2.5 times its usual share of bad calls, with a log likelihood ratio of 20. The likeliest such stretch gives the start |
| What is usual? | The highest share that the path's calls outside outages don't rule out, between 0.1% and 2% |
| Whom does it hurt? | One found on the sum takes in every path, and one bad call makes a victim. If the paths without strong evidence of their own are together well in the same windows, they are let go |
| Is it a second outage? | Yes, if the path was well over a minute after the first began. So a bot that always fails hides nothing |
| Has it ended? | Three windows are more like usual calls than like its last 20 bad ones, by a ratio of 9. Victims whose own calls are still bad stay |
| A port that never answered | Its failures are judged apart, and never page |
| A relay that stopped | Five final windows with calls and no attempt. It has an excuse, and does not page, if its callers left, its probe stopped or it was not seen to keep up. A service that is not ready, or attempts that failed beyond chance, leave no excuse |
| A ghost | Only a settled window makes a path. Open windows of a service whose addresses may be changing hands are skipped |

A free path keeps only the windows since its calls were last more like usual ones than like an outage, as a CUSUM does. Most keep few or none.
CUSUM alone would date an outage from a stray before it, so the start is the maximum of the likelihood over those windows.

## Measured

`outagetest` plays each call of 27 kinds of story, 8 of them healthy, and knows which calls a fault harmed. Its author also wrote the judge.
These are seeds 200000 to 200999, run once after the last change to a rule: `go test ./internal/outage -run Generated -v -first-seed 200000 -stories 1000`.

| Check | Wrong | Of |
|---|---|---|
| A victim with 20 harmed calls is listed | 0 | 5,060 |
| Both its times are within 20 s, in sudden faults | 7 | 4,827 |
| The same in slow decays | **180** | 233 |
| A listed victim was harmed | 2 | 5,513 |
| A fault is one outage at most | 8, all decays | 1,000 |
| An outage had a fault; a page was needed; no ghost is a victim | 0 | 995; 1,111; 1,000 |
| A total outage of a busy service pages within 30 s, and until it ends | 0 | 266 |
| One that open windows can't show pages once they are final | 0 | 112 |

With the decays, 96.3% of victims have both times, against a goal of 99%. A decay's first harmed calls are fewer than the usual failures around
them, so it is dated from where it shows. Its end is right for 231 of 233. Release 0.5.1 has not been run on these stories.

An hour of 9,000 healthy services with 33 callers each, at 2% failures, had no outage (`-run HealthyFleet -fleet-services 9000`).

## From rows to windows

`observe` reads each window's rows once, by name, and decides whose calls they are. An `Input` needs nothing else to be judged.

| Rows | Are calls to |
|---|---|
| A flow into a plain service | That service. A failed one has its port, and a port with a route is a front's |
| A flow that ended at a front | Each backend of its port |
| A flow into a middlebox | The middlebox. It is also behind each relay on its way, and in a lane of its own for the service at the end |
| A flow into a proxy that reached nothing, or an error with no backend | Wherever that port or upstream last led, for as long as such calls keep coming |
| A failed flow to a released address | Its last owner, if that has no address left. Otherwise a closed port of `(unattributed)`, since every redeploy has some |
| A request | Its backend. It is a good one for its middlebox, so one bot that is turned away is a small share |

Flows into a middlebox were first meant to share a lane with its relays. They are good whatever becomes of the relay, so a
dead backend behind a pool would have been under 5%. The cost of the two lanes is that failures at a proxy and beyond it are not summed.

Nothing records which calls a source would have reported. Taking any silent source to hide an outage would keep every outage
whose callers gave up going for good, since a large fleet always has one. So a source counts only if it went missing near the outage's last call.

The shards name a last owner for an hour, so the page of a service that had lost every address resolved two hours later, though every call
still failed. Seeking the owner further back would only move that limit, and each replica must find the same one. The book instead keeps
a trail of each caller and port while the outage goes on. It takes only the failures beyond the most that the caller had there at other
unowned addresses, or a standing failure at port 443 would keep any such outage going. No row has the address, so a new failure of that
caller at that port, before the outage has ended, is taken for the old one.

## Chains of middleboxes

Relays between two middleboxes were first judged as a whole unless routes named several ports. Of 284 generated incidents at single ports and along
chains, 10 then missed a page, 7 were hidden and 37 had wrong victims. With these rules none does (seeds 0 up, the ones that they were written against).

| Rule | Why |
|---|---|
| A relay into a middlebox has its real port, unless a route names none | Each port may lead to another service. Routes, also a front's, say which relay carries an entry. Without one, it is any port that the proxy dialled |
| An entry records the stops beyond its relay | A stopped chain has no edge to its end, so a question about that service found nothing. Following routes on asking fails at a proxy that has none |
| A proxy's habit has the whole way, and not only its end | Its stop is a stop of the relay to the next middlebox |
| A relay that a middlebox refuses also counts for the service beyond | A quiet port was under 5% of the gateway's calls, and all of its service's. Nobody was paged |
| A caller is behind a relay only if it called in a window with bad relays | One that came during the recovery was called hit |

Giving every later relay its entries, whether or not calls got that far, was tried first. It told of one stop at each middlebox after it.

## Open windows

An open window is read again as it settles and as it becomes final, and every later one must then run again. Keeping each window's state
would take 60 MB a window at 300,000 paths, and 4 s of CPU in each 10 (both estimated). So windows that are not final are only screened: one
number for each path bounds its evidence from above, and a service is judged once a bound nears the threshold. A test holds screened and
whole runs equal. Final windows are always judged whole, so what is stored does not depend on the screen.

`BenchmarkWindow` in `observe` has 300,000 paths. On a busy machine, making an input took 0.29 s, a final step 0.38 s and a screened one 0.15 s.
An input is 2.3 MB and the state 35 MB. The screen is bound by memory: rows are spelled out as names before it sees them.

## Wrong guesses

| Guess | What happened |
|---|---|
| Two deviations are margin enough for the usual share | One story in 540 had a lucky start, and its 2% was then an outage that never ended. The margin is now that of conclusive evidence |
| A relay whose last attempt failed has no excuse | At 2% failures that is chance: 4 needless pages in 540 stories. The failures must be strong evidence |
| A caller that left must have called in each of five windows | Several rare callers that left together paged. Their calls are now weighed against the relay's flows |
| A relay is known after one flow | A pool's first pause paged |
| A root may page in its first window | In 3 of 37 cascades, an effect paged for one window, before its cause showed or after that had recovered |
| The sum of all callers is enough | One busy, healthy caller hid 200 rare ones that all failed. The quiet paths now have a sum of their own |
| An outage is fresh for one step | The stage steps a window that has just begun, so a page came after 3 s. A whole later window must now end |
| A pool's pauses excuse any silence | An hour of it paged nobody. The excuse ends at six times its longest pause |
| A path and the judge's state may each have a field `Relay` | The encoder dropped one, and a stored relay came back as a plain caller. A test now stores the state after every window |
| Any good call says something of an outage | A scraper of another port ended total outages, diluted them, and made a cascade's middle look cut off. Good calls now count only in windows in which a failed port answered |
| Known paths are enough to keep ghosts from paging | A redeploy with late leases gave a healthy service 14% failures in open windows. A partial outage of flows now pages once it has settled |
| A port that never answered never pages | A release that moved its port and did not come up failed every call for half an hour, with a warning. A port counts once known callers fail nine tenths of the service's calls there |

## What stays

- A mild outage of all callers that later becomes total stays one row, with the early start. Its causes and effects go by the time of the rise.
- A lone caller needs six failures of six, where 0.5.1 took four. Four would alarm by chance several times an hour among 300,000 paths at 2% (estimated).
- Failing relays page unless a log shows that their callers are served. Flows can't tell a dead spare's health checks from a pool that is partly dead.
