# Counting requests, which have three ends and take time

A line of an access log goes through the same log, steps, shards and history as a [flow](kinds-of-record.md). It differs in having three ends and a duration.

## Owners

An end belongs to whoever owned it all through the request. The span is widened by the log's precision, but not past the end of its window: otherwise a settled window could still change.
A request that took over an hour is unattributed, since the lease table may have forgotten its start.

A block has a `Reach`, the earliest start of its requests. Leases from then on make suspects, and settling can't pass that time until the block has them.

Requests have an index of their own, with one 36-byte copy by client and one by backend. Scanning blocks on every pass costs as much as counting them again, and a rounded duration in the flows' index would
have made flows bigger. Middleboxes have no copy, so a change at one's address reads all the block's requests. That is most of the cost of moving.

A late lease can move a request between shards, so answers rewind those moves as they do for flows.

## Rows

A request's path is its middlebox and its backend. Its own middlebox's routes are not followed, since the log knows better. At first nothing was, and so an ingress that calls a Service's address hid all errors from the service behind it.
Now a backend that is a front or a middlebox is followed by its window's routes and hops. A sidecar's line goes on only from a front, since a gateway's log may have the same request from the same client, in another shard.
 Answers read requests in a second pass, which a shard without any skips. More measures on every row would have taxed flows.

A line with no backend is an error only if its status is: a gateway's own redirects and 404s are no outage. To name whom such errors hit, two more kinds of row keep each upstream's unserved clients and its backends.
A 16-bit hash of the upstream in the port would collide in a large ingress, and a class for each upstream would multiply piles.

An inner proxy that trusts X-Forwarded-For logs the outer one's client, and the outer line, followed past it, reached the backend too. No reader can tell, since `$remote_addr` looks the same either way.
Taking the greater of the two rows in an answer would not add up over windows. So request rows are sharded by client, and a line stops at a middlebox that logged the same client in that window.
A client that calls both proxies then has its outer requests unresolved, which is true. Two lines of a lone request that end in different windows still count twice.

A possible caller is marked `unlikely`, and never dropped. A WebSocket has no line until it closes, but its connection has flows, so a caller with more flows than requests is not marked.
A strict comparison would unmark every client without keep-alive, whose newest lines are always on their way. One window's flows are allowed for that.

A log's sender does not count as watching. At first it did, and a range with no flows at all warned. That missed a range that probes watched only in part, and an idle log, and `unused` then exited with 0.
It also divided flows by time in which none could be seen. A second record of watched time proved needless: requests have no rates, and their verdicts do without. The empty batches of a log carry the flag for requests.

## Whose error it is

A log shows only which backend returned an error. If that is a middlebox, a gateway's line was followed on and blamed the service beyond, even while the middlebox shed load. A sidecar's line ended there, and left the service beyond an all-clear.
Both were guesses, in opposite directions.

| Option | Why not |
|---|---|
| Follow every line past a middlebox | It blames the service beyond more often, and counts a request twice if that middlebox logs it too |
| Tell by the status, as 503 for the proxy and 500 for the service | Services send 503 too, and proxies rewrite statuses |
| List both as roots | One of two teams is always paged for nothing |
| **Keep the edges, and mark the row uncertain** | Chosen |

The row counts for the middlebox, which did return the errors, with `or_beyond`. The service beyond lists it if the client is on one of its edges, and warns otherwise. The middlebox's own log settles it, and so do its failed relays.
Those rows come with the middlebox's stops, which all its backends share, so a healthy service's answer takes no further read.
A middlebox's own line with no backend and no upstream is stored as a sidecar's is, and so is uncertain too.

At first such a middlebox was always a root, so a dead database also paged the team of each proxy in front of its callers. Now the middlebox is no root if every service that its errors were followed to is failing, or fails to reach another.
One such service is not enough: a gateway that sheds load for fifty backends would then page nobody.
A caller's region logs these errors, and the backend's region knows the relays. So shared stops say whether a middlebox returned errors. Without that, the backend of another region's gateway had an all-clear.

## What a line says

The readers took the status for the outcome and the last address for the backend, and dropped other lines in silence. Lines from real nginx, HAProxy and Traefik, and lines written after Istio's source,
gave a false all-clear for a gRPC outage, and blamed error-page servers, a placeholder address and a dead pod's successor.

The rule: a reader turns its proxy's own evidence into the status and the backend, and gives no backend where the line can't show one. So the wire, the join and `recompute` keep their one rule for errors.
A bit for "failed" beside the status would have changed all three, and only kept a number that no answer shows.

| Case | Tried or weighed | Chosen |
|---|---|---|
| Traefik's error page overwrites the server | `Overhead` holds the first attempt's time, but a slow middleware looks the same, so it needs a threshold | Trust a service that has its router's name or has served it. The router is the upstream, since a line with no server has no service |
| Traefik's service fails from the log's first line | `OriginStatus` and `OriginContentSize`. With Traefik 3.7, a backend's own 503 and an error page in its place agree in both, whatever the page's server answers | No backend, and a known issue. The rule above stands |
| Traefik logs 200 with an `OriginStatus` of 0 | An error. A backend that died mid-body gave that line, but so did clients that left a download or an event stream, so each closed tab would count | [A warning](#replies-that-break-off) |
| A stale endpoint | Dropping the backend of every flagged failure loses it for a Service with several, and for a route to another Service | Only if it was never reached, and the cluster is the called Service's |
| An inbound line with no mesh TLS | Counting it is right if the caller has no sidecar, and counts twice in a mesh with TLS off. A notice would be on every answer there | Leave it out, and warn with its count |
| `%GRPC_STATUS%` | Some releases infer it from the HTTP status for any request | The header and the trailer |
| A rotation to any name | Wider patterns of names take `access-8080.log` for a generation | All logs share one pool of cursors, which know a file by inode and start |

`TestRealProxiesLinesHaveTheRightOutcomeAndBackend` holds the rules to the real programs. Envoy was not run.
The seeded test of rotations, run once with 3,000 seeds, also found an older double count: a copy that got the inode of a deleted empty file.

## An error belongs to whoever made it

The readers then had a rule for each line that had been reported, and six of eight logs with near relatives failed. Their default was the fault: any error of a line that named an upstream was that upstream's.
Now each ending has a *cause* (`outcome.go`), and each proxy's own list maps to those: HAProxy's termination states, Envoy's response flags, nginx's groups of attempts, and the places where Traefik's source writes a status.
About 170 odd requests were played through HAProxy 2.6, nginx 1.22 and Traefik 3.7 first, which changed three rules that had been planned.

| Case | Tried or weighed | Chosen |
|---|---|---|
| HAProxy's `-1 CD--` | Always an upload that was broken off. But a cancelled stream of HTTP/2 has that line too, so a hung gRPC service would never page | No error only for a POST, PUT or PATCH of HTTP/1 whose backend has just answered another request |
| nginx's 502 with no attempt | The proxy's own, since it could not look a name up. But Docker's DNS drops the name of a dead container | The upstream's. Only 500 is nginx's own |
| Traefik's 500 with no service | The proxy's own. But its provider for the Gateway API answers so for a Service that it can't load | The proxy's own, but for an empty one of that provider |
| `X-Accel-Redirect` | One request, for the first backend. The second one's edge would then have only errors | A request for each backend that answered |
| A fallback after a 5xx | The fallback's good request, as before. A dead service behind a sorry page from another server then had no error | The first backend's error |
| No live upstream under `grpc_pass` | A variable for the name, but nginx has none. A `map` that `proxy_bind` evaluates keeps `$proxy_host` through an error page, but was not tried: it changes how nginx connects, and `auth_request` shares the variable | The servers that have just failed together are that upstream's. Of two such sets neither is, and `set $proxy_host` names them |
| A client at `127.0.0.1` | No range owns loopback: that changes how stored flows count. The proxy as its own client: its requests would be relays | The client `::`, which nobody owns, from cluster version 9 |
| A sidecar's own error | The called service's, as before | The client's, whose part it is. A waypoint's stays the called service's |

A reply that HAProxy replaces (`LH`) stays the backend's, since its own status is not logged. The default logs of Envoy and Traefik don't show whether a client that left had sent its whole body. Their printed formats do, by `%REQUEST_DURATION%` and `Content-Length`.

### An error with no backend is charged once

It is stored for the owner of the address that its client called, and the judge adds it to its upstream's last backends. Only a middlebox's was taken back, so a sidecar's counted twice, or for two services.
The row by upstream did not say whose address a sidecar's client had called. From cluster version 9 it does, and the judge takes the error back from there.

| Option | Verdict |
|---|---|
| The reader leaves out the upstream, or the address | Senders other than the reader stay wrong, and an import knows a request by both |
| The judge matches a client's errors by their counts | With two faults it takes back the wrong one's, and so loses a page |
| A grade for such errors | Exact also for a virtual IP with several ports, but every reader of grades changes |
| **The row by upstream names the owner** | Chosen. Of a virtual IP's ports the judge takes the one with the fewest errors that will do |

All sidecars share one log, so their upstream is hashed with the IP that was called. The first version hashed its network too, whose number a late lease can change: the generated test of moves caught that.
While an upstream has such errors it keeps its backends, and those that serve in a window are spared if any does not.
An answer moves a sidecar's errors to another edge only if the called address leads to one service. That edge has no `via`, so `recompute` checks such errors by their caller's sum.

## Replies that break off

nginx 1.22 was run with backends that closed, reset and stalled after a good status, with fixed and chunked lengths, buffered and not.

| Evidence | Result |
|---|---|
| `$upstream_status`, `$request_completion` | 200 and `OK` in all twelve cases, as for a whole reply. The second is empty only if the client left |
| `$upstream_response_length` against the header | It shows the six with a fixed length |
| `$sent_http_connection` | `close` in all, but also for the whole replies |
| **The error log** | A line just before the access log's in all twelve, and none for a client that left |

So the printed format has both lengths, and a reply that is shorter than it stated is an error. For the rest the reader pairs those lines, by connection or else by client, and by backend. An error's time has no zone, so it can't be a request by itself.

A container runtime may write the error after the request. An error that no later request takes now fails the last one of its connection, or else of its client and backend, that ended no earlier, by the minutes and seconds that all zones share.
If that has been sent, its windows get `flows_lost`. A record that only adds an error was not built: if the request's own batch were late or refused, a row would have more errors than requests.
The seeded test, run with 2,400 seeds, found three faults in the first version. In each, two errors came to want one request.
Keeping those requests costs a wrapped line 190 bytes of garbage. `BenchmarkParse`'s two million nginx lines took 2.9, 2.6 and 2.2 CPU-seconds before, and 3.1, 2.5 and 2.7 after, alternately on a busy machine.

Traefik 3.7 has no such line below its debug level. That is a limit, which a second reader has confirmed for the answers that warn: in one history the backend dies after its status, in the other the client leaves,
and the two lines agree in `DownstreamStatus` 200 and `OriginStatus` 0. `TestRealProxiesLinesHaveTheRightOutcomeAndBackend` plays both. The request is `interrupted`: no error, and
every answer that reads its row warns. A notice for the whole source was rejected, since one closed tab would mark every service. A service of event streams now always has the warning.
`failing` and the list of outages read the range's requests for it, unless they show something failing or paging already. Every open map polls those, so each shard says whether it has such a reply since the range began, and otherwise nothing is read. Each region warns of its own.

## Importing

The importer knows a file again by the hash of its flows, and cuts and compares files by them. Each request has a flow that stands in for it there, with marks that no real flow has, so none of that code has a second form.
The stand-in has the backend in place of the proxy, since the proxy's address may come from a flag.

## Cost

Three side-by-side runs of three nodes, on a busy machine, at 400,000 records a second. The simulator was changed to send its flows as requests.

| | Flows | Requests |
|---|---|---|
| Nodes' CPU, ns a record | 1,492, 1,598, 1,781 | 1,836, 1,945, 1,980 |
| Disk, MB | 1,200 | 2,289 |
| `BenchmarkSecond`, ns to count and to move | 90 and 19 | 356 and 92 |

The aim was twice a flow's cost. The nodes meet it at this rate, and the join alone does not. At the full load, where fixed costs matter less, it may be missed.
`BenchmarkRecordCost` gave 1.1 to 1.3 times at 200,000 a second, and 1.6 to 1.7 at 1.2 million. A straight line through those passes twice at about 3 million.
Flows cost what they did: `BenchmarkCount`'s best was 50, 65 and 75 ns before, and 49, 60 and 74 after.

## Test

`TestRequestsEndAsRecomputedAndChangeNoTotalOfFlows` compares final windows with `recompute` under reused addresses, late leases and crashes, and holds open windows to their number of requests.
It caught four of five planted faults: taking the owner at the end only, not rewinding, not moving a changed middlebox, and dropping the errors that had no backend.
It missed ignoring `Reach`, which shows only at a busy address in a quiet log. `TestALateLeaseInTheMiddleOfALongRequestTakesItsClient` catches that.

In the shop, with real nginx and HAProxy, the aim was to name every victim in 10 s. A crash, 500s and a sidecar's 503s take 3 to 4 s. A black hole or a hang takes 22 s: after 10 s, a caller with a timeout of 2 s
has failed four times, beside up to 100 good requests of the last 30 s. That is under the 5% and the five failures that `ongoing` stands for. In the black hole nginx's own relays are failing after 9 s, and the clients with errors are then hit behind them.
A log spares such relays while its errors are as usual. Asking for none at all let one stray 500 turn a dead spare into a page.

## Requests in every view

Drills with real nginx showed "No changes" for a ninefold retry storm, a flat timeline at 100% errors, and "0 errors" while an upstream had no server.

- **Changes** run the comparison of flows again on a graph of requests, so chance, bursts and open windows have one set of rules. Taking the larger of a pair's two counts was rejected: a pair would change its unit between ranges.
  Nothing records which source reads which proxy's log, so a reader that was just started would make every caller surely new. A change is therefore sure only if its log has lines at both ends of the quieter range.
- **Errors with no backend** move to their upstream's service as they are read. Moving them in the shard would need every shard to hold the rows by upstream, and would fix a guess in final files. The outage records know the
  service too, but count an outage's whole time and not a range. The cost is one more round for a question about logs, and one or two more while some upstream has no backend. Neither was timed.
  Rows of two services are one only if their upstream is the same. Going by equal times and counts alone lost one of two upstreams' errors.
  `no_backend` lets `recompute`, which knows only what lines name, still check each edge exactly.

## Not done

Hints and samples use flows only.

## Fine points of requests

| Proxy | Also an error | No error |
|---|---|---|
| nginx | A reply that broke off at the backend. If it states no length, only the error log shows that, and it is read only [beside the access log of a container](bugs/couriers-4.md) | A request that `limit_req` or `limit_conn` turned away, or whose protocol nginx lacks |
| HAProxy | A reply that broke off at the server's end, such as 200 with `SD` or `sD` | A request that was tarpitted, dropped or denied, that no backend takes, or that its client never finished |
| Traefik | | A WebSocket, which it logs with status 0 |
| Envoy, Istio | A good status with a flag for a failure, such as `UH`, `UF`, `UT` or `UC`. That is how a failed gRPC call is logged | A request that was rate-limited (`RL`) |

- Traefik's line for a reply that broke off after a good status is the same whether the client left or the backend died. It is no error, and answers that have it warn with `replies_interrupted`.
- So it is with a read that nginx logs as failed, since [the reply may have been whole](bugs/ledges-5.md).
- A WebSocket that was opened is no error, however it ended.
- No default format shows a gRPC error that the backend itself returned. The printed formats of nginx and Envoy do, and so does a member `grpc_status` in Envoy's JSON. The codes that count are 2, 4 and 12 to 15.
- The default format of ingress-nginx doesn't show a rate limit. Set its `limit-req-status-code` and `limit-conn-status-code` to 429.

### Whose error it is

| Case | It counts at |
|---|---|
| A retry | The last server that was tried. `0.0.0.1`, which ingress-nginx tries when it has none, is no server |
| The server did not answer, and its address has changed hands since it last did, or that was over an hour ago | No backend, and so [its upstream's service](#requests) |
| nginx fetched an error page, or fell back to another upstream | The server that failed. If none did, it has no backend |
| The proxy ran out of something, or could not ask an auth service | The proxy |
| Traefik may have fetched an error page | No backend, since the line then names only the page's server. That is assumed unless the service has its router's name, has served that router, or is that of an Ingress or the Gateway API, or the reply has no page |
| Traefik's server is a host name | No backend |
| A sidecar or a waypoint could not reach its backend | The Service's address that the client called, since a dead pod's address may have a new tenant |

### Lines that are left out

Each is counted by its reason. `import` and `recompute` print the counts as notes. The agent logs them for each file: when a new reason appears, every 10 minutes, and as it stops.

| Line | Effect |
|---|---|
| One that can't be read | Its windows get `flows_lost`. Other lines and files go on |
| A diagnostic, or a TCP connection's | None |
| A subrequest of nginx's, such as a mirror's | None |
| A request over a Unix socket | It has no client, and counts nowhere |
| An inbound one of a sidecar | The caller's sidecar logs that request. If the caller has none, only its connections are seen, and the agent warns |

### Requests

Each line becomes a **request**: a client called a backend through a middlebox, and got a status. It is attributed, corrected and made final as a flow is, but is in no total of flows.

- It counts in the window in which it ended, so that a timeout shows as failing now. An end is unattributed if its owner changed while the request ran.
- An edge has `requests` and `errors` where a log shows them. One that only a log shows has `flows: 0`, and the middlebox in `via`.
- An error that found no backend is on the edge to its upstream's service, which counts it in `no_backend` too. So is a sidecar's. That service must be the only one that the upstream had in the range and the hour before, or the day before if it had none in that hour. Otherwise, or if the client is a middlebox, the error stays on the row that ends at the middlebox. Either way it is in the failing rows of the upstream's last backends.
- A pair is failing if its requests or its flows are. Where there are no requests, leasemap sees connections, and not errors or slowness.
- A log never removes a possible caller, since an open connection has no line yet. One whose logged requests all went to other backends is `unlikely`, and is folded away, unless it has more flows to the middlebox than its requests account for. A stream can still hide among many short requests.
- If an inner proxy logs the client from X-Forwarded-For, the outer one's requests from that client end at the inner one. So each reaches its backend once, if both logs have that client in the window.

Wherever an edge has requests, its rates and shares are of those. A table that has such a row says what each row counts: under `RATES OF` in the commands, and by `req` on the map.

| View | With requests |
|---|---|
| `callers`, `callees` | `request_rate` and `latest_requests` are the average and the latest rate. The share is of the answer's requests |
| The timeline | Requests and their errors are drawn above the flows |
| `changes` | A pair whose requests have changed has one row, marked `by_requests`. It is new or gone only if it has neither flows nor requests in one range. A change is doubtful unless its log has lines from the start to the end of the quieter range |
| `blast` | A call's dependence is its share of the caller's logged requests |
| `path` | It is `unlikely` if a caller on it is |
| `explain --by` | `request_breakdown` shares out the requests by client and by backend, so `--by version` names a bad canary. It has only those whose line names an address of the callee |
| `unused` | A request is a call, whatever its status |
