# An unanswered call belongs to whoever last answered

## The problem

Two known issues had one cause. A gateway that goes on calling a dead pod's address had its errors charged to the next tenant (logs-stale-endpoint).
And the probe said nothing of an open connection whose data went unanswered ([k-27](bugs/k-27.md)), since an earlier try had charged that to the next tenant too.
A call with no answer shows nothing of who holds the address. Only the leases can say whether that is still the callee, and only if they are told since when to look.

## The rule

A record of an unanswered call has the time at which its address last answered. The join gives it to a callee only if the address has had one owner since.
For a request only a second owner is a change of hands. A time with no owner, or over an hour before, is no evidence of one. At first it was, which blamed gateways and sound services ([couriers-1](bugs/couriers-1.md), [-2](bugs/couriers-2.md) and [-13](bugs/couriers-13.md)).
A vacant address is its last answerer's only for a line that names an upstream ([ledges-1](bugs/ledges-1.md)).
A request otherwise has no backend, and so goes to its upstream's service. A connection otherwise gives nothing, since a pod that is gone leaves such connections behind at every deploy.

Requests already had owners over a span, with their own index, `Reach` and parking. So a stalled connection travels as a request, and the path of flows is untouched.

## Options

All were judged by reading.

| For | Option | Verdict |
|---|---|---|
| Gateways | The reader drops the backend of every call that got no answer | An upstream with two services would blame both, `explain --by` would lose the dead replica, and one that never served would blame the gateway |
| | Widen the request's precision | It widens the client's span too, so every new client pod would be unattributed |
| | Take the owner at the last answer | It is wrong if the upstream has been given the new tenant |
| | **`silent_seconds`, for the backend alone** | A column in batches of requests, and two bytes in their index. An address that nobody had at either time keeps its edge to `(unattributed)` |
| Connections | The callee's probe sees that the link is the same | It misses a dead machine and a partition, which are most of the cases |
| | Date the failure when both ends last spoke | Progress has passed that time, and it gives one window |
| | A failed span | Its edge would show 100% errors beside any number of good connections |
| | A failed flow | It would page. But it must be dropped when a late lease comes, and no lease may change a window's total. TCP's backoff also leaves minutes between failures, so the outage would come and go |
| | **A failed witness** | A failed possible caller, with `uncounted_calls` |

The probe takes data for unanswered if a sample repeats bytes that were sent before the last one, with no sample of the callee between.
Sequence numbers alone would not do, since they seem to go back on a connection that sends 2 GB in a sweep.

## What stays

- At its first start a reader learns the answers in the last 256 MiB of its logs and their plain generations. It took 512 KB at first, which is seconds of a busy log, so one that was installed during an outage knew none. It keeps them in a file, since a checkpoint is written with each batch and they may take 2 MB.
  An address that has never answered goes to its tenant, which is right for a backend that is dead from its first call.
- Owners are checked for an hour, which bounds the leases that a block needs. So an hour after a change of hands, a gateway that still calls the address has its errors charged to the new tenant, as they were at once in 0.6.0.
  So they are if the address had no known owner at its last answer.
- A line with no upstream does not say which tenant of its address was meant. ledges-2 and couriers-3 are two histories with the same lines and leases, and so are chimes-2 and ledges-2 at another port, and chimes-8 and ledges-1.
  Each rule that mends one breaks its twin. Only the last pair's answer, `(unattributed)`, claims neither. The cure is the missing fact: with `set $proxy_host NAME;` nginx 1.22 keeps the name through an error page and under `grpc_pass`.
- A stall does not page, for the reasons in the table.

## Tests

`TestOnlyAConnectionWhoseCalleeHasGoneStallsAndSinceBeforeThat` plays a model of TCP through the gates. `TestAnUnansweredCallIsNeverChargedToTheNextTenant` has a late lease,
and the generated tests of requests now have both kinds of record. On the real programs, the scene `one-sided` had no row and no warning, and now has both.

## Cost

`BenchmarkParse`'s 1.2 million lines took 3.0, 3.2 and 2.7 CPU-seconds without the answers and nginx's breaks, and 3.2, 2.9 and 3.2 with them, alternately on a busy machine.
The probe's two tables of connections were not measured. By arithmetic they take about 10 MB when full.
