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
them, so it is dated from where it shows. Its end is right for 231 of 233. Release 0.5.1 has not been run on these stories. Outages have since been [dated again](outage-dates.md) as they grow.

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

- A lone caller needs six failures of six, where 0.5.1 took four. Four would alarm by chance several times an hour among 300,000 paths at 2% (estimated).
- Failing relays page unless a log shows that their callers are served. Flows can't tell a dead spare's health checks from a pool that is partly dead.

## Fine points of an outage and its rows

Where [the rules for a page in doubt](page-or-not.md) differ from this table, they hold.

An *outage* is an interval in which calls to one service go wrong [more than chance](../docs/answers.md#more-than-chance) would give. The cluster judges each window as it comes and records the outages, and every verdict in every answer is drawn from those records. So a range only selects outages, and never changes their times, victims or counts. Verdicts may trail the watermarks by 5 s, or by up to a minute in a large fleet, where judging all open windows takes over a second. Beyond that the answer is `stale`. So is a list of outages that owes a verdict on new callers' failures, and so is one about a backlog that has yet to be judged.

| In [`/v1/outages`](../docs/api.md#asking) | Meaning |
|---|---|
| `kind` | `failing`, or [`unrelayed`](../docs/answers.md#calls-that-are-not-relayed). Flows and requests are judged apart, and so is each region. Their outages are one row if they overlap and begin within 15 minutes |
| `since`, `until` | To the window, or to the hour if `coarse`. `until` is absent while it goes on. A slow rise is dated again as it grows. A far worse one that follows 10 steady minutes is another outage |
| `calls`, `failed` | All of the service's flows in that time, or its requests if `by_requests` |
| `victims` | Each path that it hurt, with its own times and counts. A victim stays one if it stops calling. One behind a middlebox has `via`, and no `failed` unless a log shows it. A ghost is never a victim |
| `state` | `provisional` until the windows that showed its end are final, in every region. What is found after those is another outage, even if it began as early. A late lease may correct or withdraw it until then |
| `unwatched_since`, `not_seen_to_recover` | Only good calls end an outage, and only if a port at which it failed answers again. Until then it becomes no milder. It goes on while its probes or logs are missing, and is given up after a watched hour with no calls, or once those sources have ended |
| `released` | Some calls went to addresses that the service last held. Those count if it has none left, or their caller no longer gets through. Their edges stay on `(unattributed)`, or on the address's new tenant |
| `severity` | `critical` if at least 5% of the service's calls in one region go wrong, and then until its victims' good calls show fewer beyond chance. That leaves out [expected failures](../docs/operating.md#expected-failures), machines' own calls, and a `closed_port`, at which no call has been seen to succeed, unless callers that used to get through have moved there. It also leaves out the `excuse` `turned_away`: a middlebox returns errors of its own to lesser callers, who get no less than they did, while it serves others, as a rate limit does. If spans fail more than all requests do, their share counts |
| `root`, `caused_by` | A critical outage explains that of a victim which began from a minute before it to 15 minutes after, for as long as it lasts, unless that would [lose a page](lost-pages.md). One that nothing explains is a root. So are all in a cycle that nothing else explains. A service that reaches nobody is not explained by a callee that serves all others, and explains such callees if it has several |
| `or_root`, `may_be_root` | The services whose fault would give [the same calls](../docs/limits.md). Their own outages have `may_be_root` |
| `pages` | It is a critical root that goes on, and a whole window has ended since it showed. If under half of the flows fail, as in a redeploy with late leases, a settled window must show it, or 3 minutes of open ones. It pages until its end has settled, for 5 minutes at most, since good calls may be those of an address's next tenant. An import never pages |
| `deploy` | The service got a new `version` in the 15 minutes before. `versions` has the failed calls and the workloads of each, and no rate, since good calls are not counted by workload. It is `confined` if the failures beyond the usual rate all went to the new one |
| `shared` | The `node`, `zone` or `region` that those failures all went to, if the service has workloads elsewhere, and its other failures are within the usual share of all its other calls |
| `shared_by`, `pages_as` | How many services' roots began in that place within a minute of each other, or joined a zone's or a machine's later. While several are critical they page as one alert, such as `(zone b)`, unless they are under five and as many others are well there. One that fails elsewhere too, or outlasts the rest by 3 minutes, pages by itself |

Other answers have a row under `failing` for each victim's path and outage:

| Field | Meaning |
|---|---|
| `outage`, `since`, `ended`, `flows`, `failed` | The outage's id, and the victim's own times and counts in it |
| `ongoing` | The caller had not been seen to recover as the range ends. `total_ongoing` counts the confirmed ones, and only those colour a blast radius |
| `recent_flows`, `recent_failed` | The counts of the range's last 30 s, or of its last hour in older history |
| `last_failed` | The end of the last window with a failure |
| `or_earlier` | The time before `since` was not watched, or is kept only by the hour. The map writes `≤` |
| `brief` | The outage is over, and under 5% of the range's flows failed |
| `inconclusive` | The failures are in no outage, or theirs was not seen to recover (`unrecovered`). That is no alarm, and no all-clear |
| `confirmed` | False for a path that may be a ghost. Such a row is in no outage |
| `relay`, `behind`, `onward` | The caller is a middlebox. `behind` names the callers whose edges went on by its relays: they are *hit*, with no failures of their own. A question gets the rows of every relay on its edges |
| `spared` | As many relays got through as the callers `behind` had flows, or the middlebox's log shows no more errors than usual. The failures may all be health checks or retried attempts, so those callers only *may be hit* |
| `front`, `targets`, `via`, `uncertain` | The calls [failed in front of](../docs/answers.md#calls-rejected-in-front-of-a-service) `targets`. `via` has the middleboxes before the callee |

A pair outside any outage has a row, with the range's counts, if 5% of its flows failed in the range or in its last 30 s. Where the answer's other calls have a background of 20 failures or more, the pair must also stand out from that by three standard deviations.

### More than chance

Each path has a usual share of failures, which is held between 0.1% and 2% and is frozen during an outage. An outage opens once some calls have at least 2.5 times that share, and chance would give so many about once in 500 million tries. A service's sum is judged as well as each path, so quiet callers are evidence for each other. With no earlier traffic to go by, that takes six failures of six calls.
