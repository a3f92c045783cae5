# The deploy or place that an outage shares

Deploys on outages are [set aside](set-aside.md). Places stay, and a version that holds the failures and runs only in one place founds no group, however old it is.

## The problem

In a trial, a canary that failed every request was named nowhere, and one lost zone gave twenty pages. Leases had versions, nodes and
zones, but a row has only services. A fix may not make good flows dearer, must follow late leases, and must not guess.

## What is counted

| Option | Verdict |
|---|---|
| All calls by the callee's IP or labels | Not built. It gives true rates, but a million more rows a window, and a second sum for every flow |
| Bad calls by label, as [first planned](rows-by-port.md) | Not built. A later copy of a lease can add a label, and the archive merges copies, so a move might not find the label that it must take back. A negative count stops a shard. Rows by node are as many as rows by IP anyway |
| **Bad calls by a hash of the IP, with labels looked up by the judge** | Chosen. A row moves only when its callee does, which moves handle already. A late label needs no code, since open windows are judged again |

The hash has 22 bits, and stands in a caller's place. If two leases of a service share one in a window, only the labels that they agree on count.
So the failures at an address that passes from v1 to v2 within a window are in neither version.

The judge reads a service's leases only while it has an outage. Until then it keeps the rows of the windows that may be an outage's start.
A table keeps no lease for long, so each cut notes the times in which a version was held. A deploy is the start of such a time after another
version's, which makes a rollback one and a restart none. Noting each version's first acquire would have been simpler, and blind to rollbacks.

## What can be said with no denominator

An answer gives failures and workloads by version, and no rate. A label *holds* an outage if, without its bad calls, the service's other calls have their usual
share. That needs only the service's total. It is *proven* if the service has workloads without it, if it has more bad calls than its number of workloads
would get by chance, and if no narrower label or version holds them too. A proven label stays until the other calls would page by themselves, so causes don't come and go.

The rows are the same if zone b gets a third of the calls and fails all, or gets all and fails a third. That was taken for a limit, and [is a bug](#a-second-reading).

## One page

| Question | Rule | Why |
|---|---|---|
| What is the alert's key? | The place, with no team | Keyed by its first service, a silence or an acknowledgement of that one would hide the zone |
| When is a place at fault? | Two roots that prove it began within a minute. One that runs nowhere else counts for half, and then they must be three quarters of that minute's roots | A bad certificate would otherwise give a page for each zone |
| Which place? | That with most members, and of equals the narrowest | Making a wider one need two more gave two pages in about one of seven lost zones of three services |
| Who else joins? | A later one that proves the zone or machine, or one so quiet that it may have begun with them | Any fault of one region's workloads proves the region, so two of them took the pages of all others for 15 minutes |
| Who leaves? | One whose other calls would page, and one with bad calls 3 minutes after the rest have ended | Its team would otherwise never hear |
| A new version that runs only there | Founds no group | The deploy explains it as well |

Members need not be critical, or a group would fall apart as it recovers.

## Wrong guesses

| Guess | What happened |
|---|---|
| A zone is no cause if one node holds the failures | A service with an idle workload in the lost zone paged by itself. A label that is not proven now still joins a group |
| Virtual IPs have no place | A machine's own address is one, so each lost machine paged |
| An outage that goes on has outlasted its group | A quiet service takes minutes to show its recovery. With quiet services, 13 of 440 fleets were wrong. Going by bad calls, and widening its start, left 3 |
| Another caller's standing failures don't matter | They made the other calls unusual in 4 of 10 lost zones. They are now part of the usual share |
| An outage's windows never change | The judge dates outages again and splits them, and 4 of 4 split ones had failures from after their end |
| The other calls may be as far above usual as an outage's end allows | A version with most of the calls was blamed for an even failure in 5 of 30 stories |

## Measured

`outagetest` plays each call of fleets with 8 to 19 services, two or three zones, one or two regions, late leases and rates from 0.05 to 40 calls a second. Its thirteen
stories include canaries, harmless deploys, a lost zone, machine and region, and coincidences. A fleet is wrong if an alert is missed, needless or comes
twice, or if a place, a deploy or a count by version is. Its author also wrote the rules.

After the last change, **none of 1,200 fleets of the first twelve was wrong**, with 8,629 outages: `go test ./internal/outage -run GeneratedCauses -v -first-fleet-seed 9000 -fleets 100`.
The thirteenth has only three services. In 1 of 30, the two that stayed in the group were on one machine, whose alert then took the zone's place.
Before the last few changes, other seeds showed two more needless pages, which those do not address. In 4 of 260 lost machines a service paged by itself for one window, before any other had shown. In 1 of
200 lost zones a quiet service's stray failure was taken to outlast the rest. Five faults that were planted in the rules were each caught.

One joiner counted the Kestrel fleet's blocks with and without these rows in turn, 30 times each, at a load of over 100 on 32 cores.
With no failed flow the two run the same code, so the first row shows the noise. Separate runs of `BenchmarkSecond` differed twofold, and showed nothing.

| Failed flows | ns a flow without, best and median | With | Rows in a step, without | With |
|---|---|---|---|---|
| None | 88, 133 | 102, 143 | 143,817 | 143,652 |
| 2% | 116, 138 | 110, 143 | 151,545 | 163,423 |
| A third | 126, 195 | 189, 255 | 210,848 | 329,265 |

One shard took a minute of 50,000 paths and 150,000 workloads at 2% failures, three times each way. Applying it took 71 to 118 ms of CPU without and 88 to 95 ms with,
and sealing it 185 to 291 ms and 310 to 402 ms. **Its minute's file doubled**, from 428 kB to 863 kB. Roll-ups don't have these rows.

`BenchmarkCauses` in `observe` has 300,000 paths and 900,000 workloads. By its profile, tracing adds about 0.07 s to a healthy final step of 0.7 s. With all 9,000 services
in a lost zone it adds 0.6 s to each step, and 2.8 s once to read their leases. The index of leases by service takes 0.2 s after each cut.

## A second reading

Someone who had not written the rules ran them on the real programs.

**Having no rate by workload is no limit.** Each good flow has its callee's address, so the two histories have different inputs, and only the rows drop the difference.
The answer also claims one of them. Three services usually failed 1% of their calls, and then 15% at every workload. A zone or a new version got 90% of the calls.
All three blamed it, since the other workloads' failures were set against its good calls too. The fix is to count good calls by IP, at least while a service has an outage.
The bound of 8 MB is no limit either: with 120,000 leases, 18 of 18 imported outages lacked the causes that `recompute` gave.

**A place is blamed without a look at its healthy services.** One workload each of two services failed in a zone, 20 s apart, and 20 s later a database that ran only there.
Five other services were well in that zone, and the only page was the zone's. The same count of good calls would refute it. [Two cheaper rules](page-or-not.md#places) have since dealt with most of both.

| Change | Generated fleets that were wrong, before | After |
|---|---|---|
| A later root does not join a region, unless it is quiet | 60 of 60 with a third root, and 0 of 60 lost regions | None of either |
| An outage that has the share that pages keeps it until it is two standard deviations below | 13 of 30 hours at a steady 6%, with 8 to 100 calls a second | 1 of 60, for 40 s |

The first story of a long zone loss passed without the rule that gives up an unproven place. In the second, so many workloads are idle that the zone is never proven,
and the rest fail too little to make another outage. Without the rule its page is 38 to 40 windows late.

With the shipped Prometheus rules and Alertmanager routes, and leases 45 s behind, total outages reached a mock of PagerDuty in 23 s.
Those of under half the calls, as most lost zones and canaries are, wait for a settled window, and took 58 s. That is one run, at a load of over 100 on 32 cores.
Its 24 final outages were the same after a restart and after a restore. Labels with markup, quotes and braces stayed text.

## What stays

- Windows before the table's horizon need a search of the archive, which has no index by service. Beyond 8 MB their workloads are unknown, and the outage has no place and no counts by version.
- A slow request is placed only if it took over a second. Rows have no caller, so the slowest of a window stand for those that passed their path's bar.
- A service keeps its last 64 versions, and none from before 0.6.0.
- `recompute` gives the same causes, and a test compares them. `recompute --to` does not, since a label may come after its window is final.
