# Counting each span once, and never as a volume

This feature is [set aside](set-aside.md).

## The problem

In the shop, direct callers stayed green while every reply was a 500, since only a proxy's log showed a status. Client spans show it too, but differ from lines.
They are pushed, and sent again in other batches. They may be a sample. They may repeat a line. And they seldom have both addresses.

## Once

| Option | Outcome |
|---|---|
| Name each export by its hash | Not built. A Collector batches again after a restart or a split, so the hash differs |
| Keep span ids in the cluster | Not built. Every node would pay for 8 bytes a span, and for a set that flows don't need |
| A Bloom filter | Not built. Its false hits lose spans in silence |
| **A set of 64-bit ids for each second in which spans ended** | A repeat has the same end, so a whole second can be forgotten at once |

Five minutes of retries at 200,000 a second are 60 million ids, so memory must forget. The set has a floor, and a span below it is rejected and told. Forgetting thus costs late spans, and never doubles one.

A step of the spool is deleted once it is delivered, so ids have files of their own. Each is synced before its step, whose checkpoint names it, and one that no checkpoint names is dropped at start.
Exports that come within 100 ms share those four syncs. One with only repeats waits too, since the first copy may not be on disk yet.

The seeded test crashes before, between and after the two files. It caught three planted faults: keeping an unnamed file, not storing the floor, and not reloading.

## Bounded memory

A size limit is not enough. With pdata, two bytes decode to a span of over 200, so 16 MiB could take 2 GB. A first pass that counted messages held that to 250 MB, once its table had a resource's lists of keys, which took 630 MB.
Protobuf is now read in place, which needs no such pass. JSON still goes through pdata, bounded by its commas, and its depth by `json.Valid`.

grpc-go reads a whole message before its handler runs, so nothing could bound the sum. The one call is framed by hand on `net/http`, and each body takes from one budget as its bytes come. Both protocols thereby share every port.

## Addresses

An export's own address is the caller's only if no Collector stands between. Guessing wrong would charge every call to the Collector, so it takes `--direct`. `host.ip` is the machine's, or the Collector's, and is not read.
Names are not resolved, since the agent's answer may differ from the caller's. Go's `otelhttp` 0.72 records no peer address, so it counts only for calls to an IP address. `otelgrpc` does record one.

The conventions fail a client span for any 4xx, any gRPC status but OK, and any database error. Taken as they are, a missing key would page the callee. So the reply's code decides, by release 1.46 of the conventions.
A gRPC status has had three names there: `rpc.grpc.status_code`, `rpc.response.status_code` and `rpc.status_code`.

## Rows

| Option | Why not |
|---|---|
| A kind of row for spans, and one for durations | Every reader of requests would need a second read, and each long request a second row |
| More measures on every row | It taxes flows |
| **A grade that divides the rows of requests** | Chosen. It is a class while a window is open and the path's target afterwards, so a read with no targets sums the grades, and history keeps its format |

Requests are sharded by client, so the shard that has a span has every line of that client. It leaves the span out if a stop on its path logged that client in that window.
Deciding per window lets spans take over when a log stops. It can't see a line in another region, or on another shelf.

Spans are in no series, comparison or rate, make no caller unlikely, and don't spare a failing relay. Severity at first added them to lines as they are,
so a fault that hit only sampled callers of a service whose other callers are logged could get no page. It [now weighs them apart](page-or-not.md), which pages for one traced bot. The span does not say what it stands for.
On the real programs, 156 failed spans beside 8,850 good lines were a warning. Unsampled they are 1.7% of the calls, and sampled at 1% they are 64%. Only a weight, such as the threshold in a span's `tracestate`, could tell those apart.

## Measured

`BenchmarkAgent` in `agent/test/otel` sends 12 million spans of ten attributes over gRPC, to an agent with one core and a real cluster. These ran on 32 cores at a load of 80 to 180, so only CPU time means much.

| Protobuf is | Spans for each CPU-second | Spans a second | Peak memory | Allocations a span |
|---|---|---|---|---|
| Decoded by pdata, after the counting pass (0d694bc4) | 126,000 | 94,000 | 731 MB | 37 |
| **Read in place** | 244,000 and 249,000 | 108,000 and 166,000 | 750 and 707 MB | 3 |
| The same, with gzip | 218,000 and 214,000 | 134,000 and 84,000 | 803 and 785 MB | |

In `BenchmarkExport`'s profile pdata's decoder took 49% of the time, and the counting pass 9%. Dropping unused attributes before it would have left 6 of 10, so it was not built. `FuzzExport` holds the reader to pdata's result.
The aim of 200,000 a second on a core is met in CPU time. It has not been shown by the clock, which needs a machine with a core to spare.

In the traced shop, with real nginx and HAProxy and stores that speak HTTP, each of eight faults had exactly its victims and one page within 29 s, and the dead spare had neither. That is five runs at a load of about 100. In the first two, slow replies took 4.5 s and each path learnt its bar. The test now has replies of 1.5 s and a set bar, since one stall of a busy machine raises a learnt one.

One run of that test failed: the dead spare's caller stayed red. The restarted HAProxy had written over its own log, which the reader reported as truncated, so the log did not show that caller to be served.
The test now pipes the log through `cat`, and holds all nine verdicts at 45 s or later.

HAProxy clears `O_APPEND`, so the second one wrote from byte 0. The reader took each change of the file's head for a truncation, read the old lines again, and then stood at the old end, past which no new line came until the file had grown.
With a real HAProxy, 260 requests counted as 1,200, and the new ones were missed with no lasting notice. The reader now knows such a file by its unchanged tail, counts nothing again, and reports itself blind until the file grows. It still can't read those lines, so a dead spare's caller would be red meanwhile, under that notice.

A second reader found the pipe sound, and the 45 s stricter: before, one early match was enough. The set bar is weaker, since the shop no longer shows that a bar is learnt. `test/allclear` does, but not with the real programs. One run by hand with those did.

The test failed once more, at a load of 300, with the log piped. Its scene restarted HAProxy to add the spare, and a slow restart is an outage of its own: a pause of 4 s there gave the same verdict.
The refused caller then stayed red for two reasons. Logged errors marked a client behind a served relay as hit for good, which now ends 30 s after its last ones. And its own failures were joined to its time behind the relay, which [they no longer are](page-or-not.md).
The scene now closes a spare that was there from the start, as HAProxy's `backup`, and also wants its failed checks shown. Nobody but its author has checked that change.

## Fine points of spans

| Call | Is an error |
|---|---|
| HTTP | A status of 500 or more, or a failed span with none of 400 or more |
| gRPC | `UNKNOWN`, `DEADLINE_EXCEEDED`, `UNIMPLEMENTED`, `INTERNAL`, `UNAVAILABLE`, `DATA_LOSS` |
| Database | A failed span, unless its `db.response.status_code` blames the query, as a duplicate key's does. The codes of PostgreSQL, MySQL, Redis, MongoDB and HTTP stores are known |
| Other | A failed span, unless its Go caller cancelled it |

- Send them from before any tail sampling. A sampler that keeps all errors makes a healthy service look broken.
- A span is left out of any window in which an access log has the same caller on its path.
- A span to a middlebox goes on as far as its routes show one way, and otherwise counts for the middlebox.

### Delivery and limits

An export is acknowledged once it is on disk. A span that is sent again counts once, in any batch and after a restart, if it reaches the same agent. So run one agent behind each address.

| Limit | Beyond it |
|---|---|
| 16 MiB and 50,000 spans in an export, and 1,048,576 values in JSON | It is refused for good, with 413 or `RESOURCE_EXHAUSTED` |
| `--rate`, 400,000 client spans a second; `--spool`, 1 GiB; 64 MiB of exports being read | It is refused with 503 or `UNAVAILABLE`, and exporters send it again |
| A span ends up to 30 s ahead, and up to 10 minutes ago or the last `--remember` spans, 10 million | The span is left out |
| `--delay`, 15 s from a span's end to its export | It is [late](../docs/finality.md) if its window has closed |
