# One page for each root, held until it is seen to end

## The problem

In a trial with a real shop, a total outage paged after 132 to 162 s. One crash raised a root alert and seven critical alerts for its
callers. When the log readers died, every critical alert resolved while the outage went on.

The two minutes were the rule's `for`, which stood in for judgement: it waited for late leases, and for stray failures to pass. The
[judge](outages.md) now makes those decisions from the counts, so the rule has only to deliver them.

## The rule

An alert starts when any node with a fresh, whole answer says that an outage pages. It ends only when such an answer lacks it.

| Question | Options | Choice |
|---|---|---|
| How to hold it while blind | A long `max_over_time` delays every recovery by its length, and still ends a long blindness. `keep_firing_for` does the same, and needs Prometheus 2.42. A node that remembers its last answer is no help once it is down | A recording rule that reads its own last value. It is dropped only while some node has `leasemap_failing_up 1` |
| A node that is cut off | Taking the `max` of all nodes would keep its frozen outage paging | Stale and partial nodes count only if all are, as while a region is lost |
| Labels that change | Regions grow, a late lease changes the id, and a team can be renamed. As labels, each would resolve one alert and fire another | Regions and the id are annotations. The team is needed for routing, so a firing alert takes its labels from `ALERTS` |
| Nodes that differ for a moment | The first to know may die before the others do | The alert outlasts its series by 30 s |
| Intervals | The judge may take 30 s, which leaves 15 s | A scrape and an evaluation each 5 s, and no `for`. A scrape reads the judge's view, and takes no turn with heavy questions |

The price is that no page resolves while a region is out of reach, even for an outage that was seen to end. Its callers there may still be failing, and no answer can tell.

Rules for single callers are now warnings. `LeasemapServiceFailing`, the rule for starts that keep moving, and the code that kept a rare caller's series
between its calls all made up for verdicts with no memory, and are gone.

## Measured

`BenchmarkTimeToPage` breaks 20 of 40 services, about a second apart, and times the alerts at a stand-in for Alertmanager.
[Performance](../docs/performance.md#time-to-page) has the figures.

## Expected failures

They are in the control state, so nodes and backups agree. They apply on asking, and change no record, so taking one back pages again at once.
A victim with several ports is expected only if all are: otherwise a declaration for a metrics port would hide the same caller's real calls.
An edge has no ports, so `unused` takes them from the outages, and counts any failure that no victim's time covers.

## Fine points of the fleet's series

| Series | Labels | Gives |
|---|---|---|
| `leasemap_failing_since_timestamp_seconds` | `service`, `severity`, `root` | The start of its gravest outage. `root` is `true` only if that pages |
| `leasemap_failing_service_info` | `service`, `team`, `tier`, `regions`, `outage`, `cause` | 1. `/?outage=ID` is that outage's page, and `cause` has its deploy or place in words |
| `leasemap_failing_slow` | `service` | 1 if that outage is of slow requests |
| `leasemap_failing_expected` | `service` | 1 if all its failures are [expected](../docs/operating.md#expected-failures) |
| `leasemap_failing_up` | | 1 if the node's answer is fresh and whole. Only then does a missing series mean that an outage is over |

A scrape has every service that pages, and others up to 500 in all. Services that [fail together in one place](../docs/answers.md#failed-calls) page as a `service` such as `(zone b)`, which has no team.
