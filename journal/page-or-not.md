# When the calls leave a page in doubt

## The problem

Several rules chose the harmless one of two histories, and so missed the other's page. Each now asks for evidence before it holds a page back.
Where there is none, the page is sent.

## Rules

| Doubt | Was | Is | The price |
|---|---|---|---|
| Under half of the flows fail in open windows: an outage, or a redeploy with late leases | It waited for a settled window, for ever if the only lease source was silent | It waits 3 minutes at most. An end that never settles holds the page for 5, in answers as in the alert | A redeploy that lasts so long may page while its source is that far behind, when `LeasemapLeasesBehind` does too |
| Spans fail beside good lines: a span stands for one call, or a hundred | One | The greater of the share of all requests and that of the spans, if the two differ beyond chance | A traced bot pages until it is expected. All callers are taken to sample alike |
| A middlebox turns some callers away: a rate limit, or shedding | A limit, if it served as many callers | A limit, if each of them gets no less than it did, and got less than the served ones do together | A bot pages if a new limit takes calls from it |
| A steady outage near 5% dips | Mild at two standard deviations | At about three and a half | An outage that falls to just under 5% pages until it ends |
| A pooled caller makes no flow after it has connected again | Its outage went on, and paged | Each window in which a log or spans show it served is one good call, as evidence only | It takes 40 s or more |
| A caller's own calls recover behind a relay that goes on failing | One victim, red until the relay's end | Two, once they are a minute apart: its own, which has ended, and one behind the relay with no `failed` | A path may be listed twice for one time |
| A caller fails at a closed port of an address's new tenant | A warning for the tenant | Also calls to a released address, if the caller last got through to a service that had that address and port | The outage is dated from the window after the tenant's warning, unless the address was unowned first. An owner with no address left may have been replaced, so its outage begins only once the tenant has had a minute to start |
| A service may be cut off, or have died with its callee | Its own outage was `caused_by` the callee, and the alert named that alone | It has `may_be_root`, and the alert names it and its team | One team is still woken. Two alerts would double every chain of lone callers |

The dip resolved a page in 1 of 300 generated hours before, and in none of 300 others after. In one of those a lull ended the outage itself.

Counting callers paged for seven bots beside one client, in 159 of 160 windows, and never for a main client that was shed beside a health check.
Counting calls would page for one greedy bot. A limit differs from shedding in that it only takes a surplus, and each path's last 5 minutes were kept already.

A rollback is now the end of the newest version while an older one goes on for a minute. A cut does not see the leases that stay in memory, so it keeps
up to eight stints apart. Beyond those, two tries of one version beside a running one are one deploy, with the last rollback.

## Places

**Two faults in a zone are no evidence against it while others are well there.** As an outage shows, the judge counts up to four services whose calls
would have shown the loss of their workloads in its zone or region. A group needs more members than that count, so five always make one. The count is made once for each place and window,
and reads the leases of 64 services at most. A service that fails over at once looks well, so on the real programs a zone that nine services left gave
a page for each of the three or four that stayed. Three that have workloads elsewhere therefore blame a zone whatever the count. A region needs no such rule, since a service that has left it has no calls there.
Of 20 such fleets from seed 9000, one still paged for each service for 20 s before it paged as the zone. The two stories of unrelated faults stayed right in all 40.

**A place that gets most calls has most failures.** Counting good calls by IP would tax every flow. But a service's usual failures are a sample of its calls,
so it keeps the IPs of the last 32. A place or a version is not proven if it had about as many of those. Taking any lead in that sample for skew lost the
cause in 6 of about 400 generated fleets, by one or two strays, so under eight must be slight evidence. A service that never failed has no sample, which is what stays of even-skew.

| Story, 20 fleets | Wrong before | After |
|---|---|---|
| Two faults in a zone, then a third | 20 | 0 |
| Two in a region, then a third | 20 | 0 |
| An even fault, and a zone gets most calls | 19 | 0 |
| An even fault, and a new version gets most calls | 6 | 1 |
| A lost zone that gets most calls | 0 | 1, with a second page |
| The 15 other stories, 300 fleets | Not run | 3. The sample lost one canary's `confined`. Two are one seed that pages again as a machine, also without the sample |

The author of the rules wrote the stories. "After" is `go test ./internal/outage -run GeneratedCauses -v -first-fleet-seed 7000 -fleets 20`, on new seeds. "Before" has
the seeds from 0, and a third of its skewed services never failed. With those the new rule was wrong in 2 of 20 of either kind.
After eight strays were trusted, 4 of 400 fleets from seed 8000 were wrong, and three of those are without both rules too. In the fourth, three strays of three had gone to a canary by chance.
The strays of the window before an outage's first have been left out since.

## The 58 s of a partial outage

It was measured with leases 45 s behind. Until they come, a third of a service's calls failing at two addresses is either a lost zone or two workloads that
have been replaced, whose callers are slow to notice. Every redeploy has the second, and must not page. Failures at one version, or in one zone for several services,
don't decide it, since a crashed canary and a drained machine also release their addresses. So the page follows the first settled window, and a source's `--delay` sets that. Errors in logs and spans don't wait.

A second reader confirmed the wait as a limit. On the real programs, with no leases for 150 s, a third of one service's calls failed at one address, and other services were redeployed with callers that lingered.
None paged. When the leases came, the first paged and the others' outages were withdrawn. `TestAPartialOutagePagesThoughItsWindowsNeverSettle` asserts the wait.
The page after 3 minutes is no part of the limit, since it chooses one history (overdue-redeploy). It came even for a redeploy that had ended after 80 s: its new addresses had no owner, so no good call ended the outage. For a while it took a failure that late, which [lost a page](bugs/overdue-stopped.md).
