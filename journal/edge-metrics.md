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
