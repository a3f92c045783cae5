# Edges for Prometheus

An alert on an edge must be right across restarts, failovers and late leases. The options were weighed by argument; only the chosen ones were built.

| Question | Not chosen | Chosen |
|---|---|---|
| Where is the list of services? | A node's flag can differ between nodes. A cluster setting needs a new kind of replicated state | In the scrape's parameters, beside the rules that use it |
| Counter or gauge? | A late lease takes flows back, which Prometheus reads as a counter's reset. A counter of final windows is over 30 s late, and stops for minutes when one probe does | A gauge of the last 5 minutes, asked of the shards at each scrape |
| When was a caller first seen? | A node's own memory is empty after a restart, and then every caller is new | Its first settled window in all history. The final part is cached for an hour |
| When is it new? | "First seen in the last 15 minutes" misses every caller that came while leases were over 15 minutes late | Its first window was not yet final 15 minutes ago |
| What of unconfirmed edges? | A label for them gives each ghost a series | Only their number |

The cost is two questions for each service at each scrape, and one about all history each hour. In one run at 100,000 flows a second, with a minute of history,
a scrape of 97 services gave 9,748 series in 0.07 to 0.15 s on each of three nodes. After the load, all three gave the same series, one of them after a `kill -9`. A full history was not measured.

## Fine points of the series

These gauges have the labels `caller` and `callee`:

| Series | Gives |
|---|---|
| `leasemap_edge_flows` | The caller's flows in the last 5 minutes, by all confirmed paths. A late lease can lower it, so don't take its `rate` |
| `leasemap_edge_failed_flows` | The part of those that failed |
| `leasemap_edge_requests`, `leasemap_edge_errors`, `leasemap_edge_slow_requests`, `leasemap_edge_sampled_requests` | Its requests in that time, and the parts that failed, were slow, and are spans |
| `leasemap_edge_failing_ratio` | The failed share of the last 30 s, while the caller is the victim of an outage that goes on. With no calls in that time, it is the share of 5 minutes |
| `leasemap_edge_failing_since_timestamp_seconds` | When it became one |
| `leasemap_edge_hit` | 1 while the middlebox in the label `behind` is failing, and the caller's calls go through it, unless enough relays get through for all its callers |
| `leasemap_edge_unrelayed` | 1 while the caller's calls go into the middlebox `behind`, and [none comes out](../docs/answers.md#calls-that-are-not-relayed) |
| `leasemap_edge_first_seen_timestamp_seconds` | Its first settled window in all retained history, or its hour in older history |

- Only confirmed callers have series, so a redeploy's ghosts raise no alert. A new caller shows once its leases have [settled](../docs/finality.md). While a lease source holds that up, a failing one has a ratio with the label `unconfirmed="true"`.
- No caller is called new in the cluster's first hour. In the first days, expect an alert for each nightly or weekly job.
- A gateway that relays to the service counts as a caller, with no first-seen time. Possible callers and late flows have no series, but `leasemap_watch_possible_callers` counts the former.
- A service shows up to 500 callers: the newest, the most failing and the busiest. `leasemap_watch_omitted_callers` counts the rest.
- A watched front brings its backends into the scrape, under their own names. If it can't, as for a Service of host-network pods, `leasemap_watch_counted_elsewhere` is 1.
- A watched middlebox's failing relays have their own `callee`.
- A pattern such as `orders-*` is watched as one service.
- A node with a stale or partial answer gives only `leasemap_watch_up 0` for that service.
