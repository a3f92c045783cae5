# Telling slow requests from usual ones

This feature is [set aside](set-aside.md).

## The problem

In the shop, replies of 1.5 s slowed six callers, and the answer was "No failing services". A fixed bar would page for every report and long poll, so the bar is four times a path's usual 99th percentile.
But a hundredth of a path's requests moves that percentile. Whatever is learnt carelessly raises the bar over the very slowness that it should show.

## Buckets

There are ten, doubling from 250 ms. Four times the first bound is the least bar, so nothing finer is needed. Most requests are in the first, whose rows are as they were.
Buckets four times apart would round a bar up by as much as four times, and these by two.

## What is usual

| Rule | Without it, in 30 stories |
|---|---|
| Each path has its own bar | A bar of one second paged needlessly in 11 |
| A request counts as usual an hour later, once its path has 1,000 | Delays that grew for 20 minutes were never found: 24 of 24 victims were missed |
| A path with under 100 starts no outage, and is a victim only while other paths are slow | Needless pages in 11 |

Only final windows are learnt from. So a bar is fixed across the open ones, and their screen stays exact. Nothing is learnt in an outage, which therefore lasts until the delays go or a setting accepts them.

Errors are left out. Otherwise every timeout would be two outages. The rest is the detector that failures have.

| Wrong guess | What happened |
|---|---|
| A short history's longest request is a safe percentile | One stray put a quiet path's bar over the fault, and 10 of 1,119 victims were missed. While other paths are slow, that request is now set aside: 1 was missed |
| A new path can wait until the outage is open | Its first slow calls were dropped, and its start was 40 s late. It now counts as soon as the others are strong evidence |

## An edge's `slow`

| Option | Why not |
|---|---|
| Publish the judge's bar for every path | Megabytes to each node that has no judge, and an old range would change with today's bars |
| The range's own percentile | 3% of slow requests would be their own usual |
| **A victim's recorded bar, or else the ten minutes before the range** | Chosen. Shards read those only if a request took over a second |

The setting is not recorded in time. The judge takes the one that holds as it reads a window, so `recompute` leaves out the outages of a service that has one.

## Measured

`outagetest` gives each call of 15 kinds of story a duration, and 6 of the kinds are healthy. Its author also wrote these rules.
Seeds 100000 to 100899 were run once, after the last change to a rule here: `go test ./internal/outage -run SlowOutages -v -first-seed 100000 -timed-stories 900`.

| Check | Wrong | Of |
|---|---|---|
| A victim with 20 slowed calls is listed | 2 | 3,431 |
| Both its times are within 20 s, in sudden faults | 3 | 2,969 |
| A listed victim was slowed; an outage had a fault | 0 | 4,558; 600 |
| No needless page | 0 | 900 |
| A total slowdown pages within 30 s, and until it ends | 0 | 420 |

## What stays

- A path that is slow for a while each night pages each night, until its service has a setting.
- A path with under 1,000 requests takes a gradual delay for its usual.
- No convention marks a streaming call. Streams that are under 1% of their path are slow, but too few for an outage.

## Fine points of slow requests

- Durations are kept in ten buckets, which end at 250 ms, 500 ms and so on to 64 s. The percentile is rounded up to one of those. An edge has `slow`, the bar as `slow_after_seconds`, and the buckets as `durations`.
- A path needs 100 requests in final windows to start an outage. After its first 1,000, a request counts as usual an hour or two later, and never if it was in an outage.
- Outside outages, an edge's bar comes from the ten minutes before the range, or else from the range.
- An error is judged as one, and starts no slow outage.
- Streams are never slow: those with the status 101, and spans that show an event stream or several messages, or match the agent's `--stream`. Other streams are taken for requests.
