# Running the judge in the cluster

## The problem

Any two nodes must agree on a final outage, for the whole retention and through any fault. Yet a final step over 300,000 paths takes 0.38 s, any
other 0.15 s, and making an input 0.29 s (`BenchmarkWindow` in `observe`, on a busy machine). A healthy cluster has about 19 windows that are not
final, so judging all of them again takes about 8 s, while a total outage should show within 2 s and a small cluster's verdicts should be as new as its counts.

## Where the results live

Only the last of these was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Each node judges by itself, in memory | A restart after the roll-up can't get the windows back |
| In the control log | A book is 35 MB, and leases would queue behind it |
| A group on every node that logs inputs, 2.3 MB a window | Replay would have to follow old rules for ever. Go fuses multiply-adds on arm64, so replicas could part on a tie. Every node would pay for every step |
| A group whose leader alone judges | After its death the next must read 19 windows before any verdict is fresh |
| **A group of three that logs results, and whose replicas all judge** | It costs three nodes' shares of a core, and a whole book for each checkpoint |

A checkpoint has the book and the outages that ended since the last, and counts only right after that one. Followers replace their own book with
it, so a tie that fell otherwise lasts only until then, and only in provisional records. An outage is final once it has been applied.

## How often to read

| Pass | Reads | When |
|---|---|---|
| Whole | Every window after the last final one | When asked, when a watermark moves, and each 10 s, within a twentieth of the time |
| Recent | Of the last 32 inputs, those that have settled, become final or tripled in age | While whole passes rest, at least each 25 s |
| Head | The windows that ended under 3 s ago | While those rest, after 1.5 s at most |

[Windows of over 500,000 rows](judging-large-windows.md) are paced otherwise. A small cluster has only whole passes, so no rule about what may have changed can make it wrong. The shards could have said what changed. But stamps differ between
replicas, totals miss moves, and among 20,000 probes one is always late, so every window would always have changed a little.

The first design had no head pass, since steps were to skip unchanged services. They screen all of them instead, so each new final window
would have kept live outages waiting for 3 s.

Small clusters at first had a whole pass each second while flows came. In the simulation, where work takes no time and so no budget applies, hours of parked
flows then took most of the tests' CPU. Passes that nobody has asked for now rest in proportion to their windows.

## Backlogs

A whole pass keeps 32 inputs however long it is, and lets head passes go first after a second. With no earlier result, those start 32 windows before the present, and
the view says which windows it lacks. The first version started them with no book. Only a settled window makes a path, so after a restart
with finality standing it saw no outage at all. The second kept a book only if that was of about the last final window, so a restart
after 20 minutes dropped an outage whose callers had given up. It now keeps the book however old it is.

## Saying that the judge is behind

Answers at first lowered their `final_before` to the judge's. That could retreat between two questions. It also hid a lag: after a replay one node had
judged the windows as settled but not as final, and gave no stopped relay in answers that were not stale. Watermarks are now the counts'.

| The view | `/v1/outages` | Other answers |
|---|---|---|
| Trails either watermark by over a minute, or the range is in its gap | `stale` | `stale` |
| Was made without the gap before the range, or the range's records were deleted | `stale` | The warning `unjudged` |

Making the second row stale everywhere was tried first. After an upgrade that would have blinded the map and the watch's scrapes for as long as history takes to judge.

A question did not wait if a whole pass was slow, so the first after a lull got a view up to 17 s old in the simulation, which is stale. It now waits for a head pass.

## Faults on real programs

A script asked every node for outages four times a second, with a failing service, one whose caller had given up, and a stopped relay. Every fresh answer had to page for
all three under the same ids, and to have each final outage unchanged. It passed with 3, 4 and 6 nodes while the group's leader was killed, paused and wiped and all nodes were killed; through a restore; through a lease source
that was passed over; and after a replay of three days. The upgrade from 0.5.1 failed. Older history has no ports, so a service that was down across it became a closed port, which does not page.
`presumedOpen` is the fix. Taking every port of such a service as open would have paged for scans for ever.

## The roll-up

A replay that is days old is due to be rolled up as it becomes final. Control's leader therefore logs the hour that the judge has stored, and the roll-up stays
behind it. A hold in each shard would have needed no entry, but replicas would then have differed in what can be read. The hold ends if a disk is short or
the judge stores nothing for 10 minutes, and held windows don't count toward the history's budget.

## Measured

`leasemap bench --shape uniform --rate 60000 --queries 5 --warmup 130s --duration 200s --profiles DIR` gives about 300,000 edges, with two flows each in a window.
In one run on a busy machine, each node's judge took 29 of the 70 s, or **0.41 of a core against a goal of 0.1**, and 580 MB of heap. Making inputs was 15.5 s of that,
of which sorting rows was 6.8 s, and steps were 11 s. By arithmetic most goes to head passes, which build each window from nothing about six times. Fewer
of those would delay pages, so the way down is an input that takes only the rows which have changed.

Two counting sorts in place of one and a comparison sort then took an input from 189, 222 and 226 ms to 146, 176 and 176 ms (`BenchmarkWindow/read`, run alternately). The cluster was not measured again.
