# What broke first

## The problem

Every question started with a name. In a cascade, `callers '*'` listed 40 failing edges by their counts, and the broken database came last, since its few callers had the fewest flows. The first page showed no outage at all.

## The rule

A failing service is the target of a row that is confirmed, ongoing and not spared. A root is in a strongly connected component of the failing calls that no failing call leaves. It adds no verdict of its own, so it can't disagree with another view.

| Choice | Instead of | Why |
|---|---|---|
| Roots by the graph | By the earliest `since` | A cascade takes less than a window, and `since` is cut at the range's start |
| The whole graph's shared verdicts | The list of all edges | That dates and ranks thousands of strays. The graph is kept for a second, and blast radii need it anyway |
| Uncertain rows count for the front or proxy | For each candidate | A healthy backend would be a root |
| No path through `(unattributed)` | An ordinary service | A scanner and one dead outside address would join a whole cascade into one group |
| The metric is `since`, with no label for callers | A ratio for each edge | One series for each service needs no list of names, and its value makes the alert's link |

`path` takes the caller's path from the callee's blast radius. A search of its own would be quicker, and could disagree.

`unused` is a rule over the answer about callers, so it has no path in the API. A range that ends now is never final, so the plain command would always have said "can't tell". It therefore ends its range at `final_before`, once the time up to now has shown no caller. An error exits with 2, since 1 means a caller.

## A service that is cut off

In the shop, dropping all packets to checkout made the healthy payments and Redis the roots, and paged for them: checkout's own calls got no reply. The graph of failing calls is the same as if both had died and taken checkout with them, and so are the times.
One fact differs, which is that Redis went on serving cart. So a service seems cut off if connections to it fail, and it alone fails to reach one that has taken others' connections since.

With one such callee both are roots, since a hung pooled connection also looks like a served one. With several, the service is the only root. If none of its callees has another caller, nothing tells the two cases apart: a flow does not say which end dropped it.
Calling the callees the only roots was a guess. So a service is also a root, marked `may_be_cut_off` and listed after the others, if it is *isolated*: none of its own connections, and none of its failing callers', got through after
the window of the first failure. In a cascade a victim stays a victim if it outlives its callee by two windows, or goes on reaching others.

A callee of several isolated services was at first no root while it served others. That lost the page for a dead database whose exporter was still scraped, and paged its two victims. So isolation only adds roots.

Since outages are recorded, one root gives one page, so the case that nothing decides pages for the callees, and lists the service as their victim. Otherwise every chain of lone callers would page twice.
The record says whether the service reached anybody, and the two cases above with callees that serve others stay. Without that fact, a service that was cut off paged for each healthy callee, and not for itself.

## Spared relays

They were first left out, as hurting nobody. But behind HAProxy with no checks and no retries, one dead backend of two failed 41% of a pooled caller's requests, and the list was empty: a pooled connection is one flow for many calls.
Flows can't tell that from a proxy that tries again. Listing all such services apart, with a warning, lost a page that 0.4.1 had sent.

| Spared if as many relays got through as there were calls, and | Result |
|---|---|
| Nothing more | The missed page |
| The failures did not take the place of relays that used to get through | Passed seven made-up cases, and failed with the real HAProxy. Beside a dead backend it stopped reusing connections, so good relays *rose*, from 0.6 to 2.5 a second. It also needed a reading of the hour before |
| About one good relay for each call, or at most one failure a second | Failed with that HAProxy too. It closes the connection after a 503, so the caller had one flow for each failure and for each good relay |
| **The counts fit retries, with about one good relay for each call and clearly fewer failures, or health checks, with at most one failure a second** | That HAProxy pages, and the shop's spare does not. It reads nothing more |

A proxy with no new calls was at first spared at any rate of failures. But a pool that stays open makes no calls either, so there too the counts must fit health checks.

Where neither fits, the row pages as in 0.4.1. That is needless for a proxy that tries again for a pooled caller or for nearly every call, and for many replicas of a proxy that each check a dead backend. Where one fits by accident, as under one failure a second
with one dead backend of three, the service is only perhaps failing. Both pairs of cases have the same flows, and only a log can part them.

## Chance in a whole fleet

The first run listed a service in 10 of about 130 answers with nothing wrong, among 315,000 pairs that failed 2% of their flows. Five standard deviations are rare for one pair, and not for so many that are looked at every window. So a service's rows together must pass a test that grows with the logarithm of the fleet's pairs, to 6.4 deviations at that size. Fleets of up to 1,000 pairs keep the rows' own verdicts, which use each pair's usual share and are quicker.

## Measured

Three nodes took 200,000 flows a second of `simulate --shape clusters`, which gave 312,000 edges with 2% failed flows, on a machine with three times as many busy threads as cores. A cascade of three levels and 49 services began after 200 s. This is one run.

| | |
|---|---|
| Services listed before it | None |
| The root was first after | 4.3 s, and nothing else ever was |
| A question took, in 66 | 0.27 s at the median, 0.45 s at p90 and 0.96 s at worst |

A later run had as many edges, 100,000 flows a second and a load average of 157 on 32 cores. 50 services failed at once. Of 35 questions the median took 0.16 s and the worst 0.26 s, with no change made for speed. The root
was first after 5 s, and the only one after 7 s. Until its own callers' failures were conclusive, its victims were the roots. No service was dated early.

## Since when

A service's `since` was the earliest of its rows', so a stray just before one caller's outage dated it early: by 70 s for one service in that run. A stricter rule for each row would not do, since a rare caller's series can't tell
a stray from the start, and the least of many dates finds the worst. So the series that date the rows are summed by service, and the date is where that sum rose. A row counts from earlier only if its failures until then are conclusive alone.
A stray in the very window before still looks like an outage that began as that window ended.

## One read, and labels last

The fault test twice saw a row that counted other flows than its answer's edges. The records were lost, but a test that adds flows between reads, and reading the code, gave three causes:

- Rejections were judged on a second read, by target. Its counts were replaced by the first read's only for a way with one target. Now the first read asks for targets, and later ones add only the ways that the question does not pick.
- Calls that ended at a proxy with no known backend were summed over all ways, also those that the question left out.
- A target had a row for its part in a front's sum, even if the front had none.

Dating failures, and doubting a change for its bursts, read more after an answer had its labels. A read that failed then left an early date in an answer that claimed to be whole. Labels now come last in every question.
The test fails each read of each question in turn, and wants the same answer or a partial one. It found 15 such reads, in blast radii, explanations and comparisons.
