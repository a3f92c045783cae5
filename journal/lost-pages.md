# No page is lost

## The problem

Testers found eleven ways for a dead service to page nobody, or for its page to resolve. Each took plain use or one ordinary fault.
The generated stories had missed them all: nearly each has one fault, and they go straight to `outage.Step`. Three invariants replace the guesses behind them.

## 1. A cause must page too

*If any outage is due a page, it pages or a cause of it does.* From such an outage, `findRoots` follows only the causes that may page. A finite graph has a sink.

A cause that is only a window younger than its victim would then give two pages, the victim's first. So it stops being fresh once it explains one that is not, unless a
redeploy could have given it. Doing that for every fresh cause would wake a redeploying service's team for its caller's own death.
A cause that is held after its recovery still explains, since its victims may be a window slower. Good calls that have settled no longer hold it.

**Cost.** A dead service whose cause fails only in part pages by itself until the leases come.

## 2. A page follows its victims

*Once an outage could have paged, its severity falls only by its members' good calls.* Each victim keeps the weight that it had, and its good calls lower its own rate. A newer stretch
is taken whenever it is no milder. So severity no longer asks which sources are missing, or whether a port is dark.

- The good calls from before the onset are left out, by taking the part of the first window that would have its failures at the later rate. Leaving out all its good calls would double a mild outage's share. Leaving out the window would lose a breaker's only burst.
- A caller that was served while others failed can't end the outage by itself. A scraper did, behind a virtual IP, where failures have no port.
- Machines' good checks are no part of the share. A machine's failures are exempt only until a middlebox has taken its call in.
- Exempt failures stand in for no others ([gongs-2](bugs/gongs-2.md)). Counting good calls by a new way lost pages, and [was undone](bugs/gongs-3.md).

Two other rules were thought through and not built. Measuring only in windows with victims' calls leaves the breaker beside a busy caller. Capping the dilution of all victims
together hands a silent victim's weight to a small one, which then pages after the large one has recovered.

**Cost.** A burst from a job that then ends pages for the idle hour, where other calls diluted it in 5 minutes. A small caller that always fails pages from the first lull in which it is 5% of the calls,
until it is served or expected. The recent counts of a victim at a virtual IP or a released address may be those of an earlier stretch.

## 3. Losing sight is no evidence

- **Parked rows** count as an open window's do: for known paths, with no new path or way, and with the wait for a partial outage. Calling the whole service's window open would have held back its callers outside the scope.
- **Calls to released addresses** count in open windows while the service has no address. They did before the release came.
- **An end must be on record.** Having no source, as after a restore, is none. Errors are in sight while any source is at work.
- **A stopped relay** is excused only by a probe that went missing with it, and not by any notice.

**Cost.** A service whose only address is released before its next lease comes may page until that does.

Final outages still equal a recomputation's. Parked rows are only in windows that are judged again, and the other rules are the same in both. The only new stored field is `MostHit` ([gongs-1](bugs/gongs-1.md)), and
the cells of an outage's stretch now use their count, which 0.6.0 leaves at zero and ignores.

## 4. A cause needs calls that link it

*An outage takes another's page only if that one's own workloads failed to reach it, at that time, and if that could give such failures.*

- **Own workloads.** The victim's region must be that of the outage which is explained.
- **At that time.** A victim has its last bad call. If that came over a minute before its own outage, it explains no page. This holds only while that outage fails, since a later try would otherwise change a final outage's cause.
- **Such failures.** A gateway takes calls in whether or not it has a backend. A proxy may refuse the calls for a backend that is gone, but not those for others that are ready.

A cause explains what began with its latest rise, or with its first to the share that pages.
The other way round was not built: if any rise of the victim's would do, a service that died by itself would stay explained by the mild outage that it had before.

**Cost.** A caller that gave up, and fails minutes later as its cache runs out, pages too. So does a gateway whose own readiness depends on a backend.

## 5. A log vouches only for what it shows

*A failing relay is served only by the present state of the callers that its log shows.*

- Calls of a caller that no log has shown fail as the relay's attempts do. If a port has only such callers, the lines are those of other ports. Paging for any unlogged caller was not built: a cloud balancer's TCP checks would page whenever one copy is down.
- Errors count until their own outage has ended, and no longer.
- With no line and no call into the middlebox, the log has kept up, as long as some attempt gets through and no source has gone.

**Cost.** An unlogged caller with under about 3% of a shared port's calls is still spared, and such checks page for a quiet service (sprints-11). If clients are pooled and their log stops with no notice, a copy that is down goes on warning.

## Measured

`go test ./internal/outage/observe -run SeveralFaults -v -first-world 30000 -worlds 2000` plays random graphs with two or three faults through `observe.Read`. They have breakers, scrapers,
parking, probes that die or lag, restores, and fleets with only logs. They have no middlebox, region or redeploy. The author of the rules wrote them.

| Stories in which | Before | After |
|---|---|---|
| A dead service had no page after 40 s, nor had a cause | 646 of 1,439 | 1 |
| A page went while no victim was better off | 380 of 1,631 | 2 of 1,951 |
| Its outage lost its start | 326 of 1,631 | 0 of 1,951 |
| A page stayed a minute after its repair had settled | 71 of 2,000 | 0 |
| A service with no fault of its own paged | 122 of 2,000 | 122 |

Those seeds were new. One page came 10 s late, and one lapsed for 20 s as a lagging probe's good calls came, both with callers that had backed off. The third moved to a caller that seemed cut off.
A service that failed in part before its callers backed off is due its page only once that has settled.

Earlier runs found a scraper that ended an outage, a recovered victim that did, and a second fault that the first one's windows diluted. All are in the rules above.
Two of 1,401 other stories had no page at all, since every caller stopped within five tries. The 540 stories of `internal/outage` give what they gave before, with no needless page.

The rules of 4 and 5, and those for [backing off](bugs/backed-off.md) and [silent probes](bugs/gongs-6.md), were measured on the new seeds from 90,000. The stories after them also have a blocked caller's second machine and an unrelated dead probe.

| Stories in which | Before | After |
|---|---|---|
| A dead service had no page after 40 s, nor had a cause | 1 of 1,431 | 1 of 1,422 |
| A page went while no victim was better off | 1 of 1,965 | 1 of 1,967 |
| A page stayed a minute after its repair had settled | 0 of 2,000 | 0 |
| A service with no fault of its own paged | 126 of 2,000 | 119 |

So these stories show only that the rules cost nothing there. They lack middleboxes, regions and ports that are expected, where most of those bugs were, and the same two seeds fail before and after.

The fixes of bugles-1 to -6, -8, -10 and -15 were measured on 1,000 new seeds from 120,000. No dead service went unpaged, before or after. The same two pages went too early, with the seeds 120209 and 120713, and needless pages rose from 55 stories to 56.

## What is left

A caller that stops for good after a few failures opens no outage (backed-off). A job that ends with some strays has the same calls. Victims that failed together are taken to recover together, even if the probe of one is missing.

While flows are parked, a stopped relay is found [only outside the silent scope](bugs/borders-8.md).

Not built, since each would lose a page:

- Ending an outage when a probe is retired (klaxons-16). Nothing records which probe reported which calls, so retiring any that went at that time would end the outage of a caller that has given up.
- Ending an outage of errors soon after its route is rolled back (rota-8). Attributed errors don't keep their upstream, so the calls are those of a new backend that is dead from its first call, whose proxy has given up.
- Dropping the hold of an end that has not settled (klaxons-8). Its good calls may be those of the address's next tenant.
