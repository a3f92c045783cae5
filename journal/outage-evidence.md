# What counts as evidence of an outage, and of its end

## The problem

Twelve known issues were missed pages, needless pages or false all-clears. They had four causes.

## A port is an outage's only if its own failures are beyond chance

A port was taken if it had a tenth of one window's failures, and then kept. So one bad window made an expected failure page for good. And since a
service with a port for each call would then never have been seen to recover, ports were ignored beyond 16, where a scraper could end any outage.

Cells now have their failures by port. A port is a victim's or an outage's if those would be strong evidence even if all good calls were its own.
Strays never are, and nor is a port that is used once, so both the tenth and the 16 are gone. A victim that is still hurt has the ports of its latest stretch.
A port that was only presumed to be open need not answer for the outage to end: callers that are rolled back never call it again.

## A caller that no longer gets through is hurt, whatever it dials

Failures at a port that never answered, or at an old address of a service that has others, were always harmless, since every fleet has stale scrapes and redeploys.
What tells those from a caller that is cut off is that they come beside good calls. So each path counts the windows in which it got through, and its
silence is weighed against its own share of empty ones. A busy caller is missed after one window, and a periodic job not between its runs.

| Considered | Why not |
|---|---|
| The longest pause so far | Some later pause is always longer, and a port that is presumed open stays so |
| Calls per window | A job that runs each hour would be missed after 20 s |
| A service that is not ready vouches for any port | Each first deploy would turn a stale scrape into a lasting page |

The rule that nine tenths of a window's calls vouch for a port stays. It is a window or two sooner, and covers callers that move one by one.
A quiet caller's first failures at a new port are a row of their own, with `closed_port`.

## Only what has been judged as settled is an all-clear

| Case | Rule | The price |
|---|---|---|
| An address's next tenant answers, and its lease is late | A page stands until a settled window shows the end. The record has its provisional end at once | A page resolves about 105 s later, unless the sources state their progress promptly |
| A new caller's failures settle, and a busy judge has yet to read them again | The judge names the services whose unknown callers fail beyond chance in open windows. A list of outages about one is `stale` once that window has settled | Ghosts that fail can make it so too, until the next pass |
| An hour is rolled up when a part was judged | The rest is not judged, and answers about it say so. Its sum can't be told from what was counted | An outage that lies wholly in it has only inconclusive rows |
| A node that has just started reads fresh counts by old routes. By reading one failed fault run, that is why a fresh answer had callers behind the wrong relay | A view is at most 3 s newer than the control state that it was judged by | Its answers are `stale` until the next pass |
| Relays come after their windows are final | The record stands, and a question that finds them in the late ledger gives it an excuse | One read for each stop, once the cluster has had any late flow. The id stays |

A held page first made effects page for one window, in 2 of 20 cascades: the cause had become mild while one victim lingered. An effect that has
recovered is now explained by the cause's share over its whole time. Nor is a page held that was never sent: one whose few calls were not
critical beyond chance, or one that paged with a place whose alert has since ended.

## An error is the backend's only if one was lacking

A rate limit's 503 has no backend, as has that of an empty upstream. But the same upstream, or the same middlebox's own log, serves others in that window.
If all of an outage's errors are such, and at least as many callers were served as were hurt, it had the excuse `turned_away`. Counting calls in place of
callers would page for a greedy bot, and asking for just one served caller would let a health check hide a gateway that sheds everyone. [What each caller used to get](page-or-not.md) has replaced the count.

A relay whose log shows that it serves its callers had nobody behind it. A client with more errors than the service's usual share gives is now behind it. One
error was tried first, and would have listed every client at 1% of strays. A fixed 2% missed four errors in 50.
