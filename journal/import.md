# Import: names, holds and staging

**Problem.** A file must count once however it is imported, a bad file must send nothing, and no window may become final early. Standard input can be read only once.

Since 0.5.0, [control records imports and their holds](import-feeds.md), which replaces the holds described here.

**Staging.** Files are parsed once, in parallel, into encoded batches in a temporary file. Parsing twice would need no disk, but fails for a pipe.

**Names.** Sources are named after a hash of a file's parsed flows. A hash of its bytes would count a CSV and its JSON twin twice. Naming each batch after its own flows would make a grown file count its old last batch twice and the rest once, which is harder to explain than "a changed file is a new file".

**Holds.** One separate holding source would leave a race: it sits in one flow log, and the others hear of it only through the control log's next view. So every source that carries flows first states the earliest time itself.

**What failed.** Importing a 2021 capture into a cluster whose history began in 2025 was refused as expired after the holds were placed. No second run could end them, so they stopped finality for everyone. The oldest event now goes first and alone, and its refusal ends the holds.

**A row's source.** Which acquires end an `until_released` lease depends on their senders' names. A prefix such as `import-east` could never disturb an agent, but then the agent's own acquires would not end the imported leases, and each dead pod would stay a rival. So events go under their own names. Stating progress or `last` under a live agent's name would settle windows that it has not finished, so the import first lists the sources. Only its own source holds the watermarks.

**Fields.** JSON was decoded into one struct that had the members of rows, requests and Hubble's events. A row with a member named `flow` passed for Hubble's and vanished, and unknown members left no trace. Now both formats fill a row through one table of names, and whatever the row's reader did not take gets a note.

**Rows in both directions.** Ports could pick the opener, but that is a guess, so such a file is refused. Refusing at the first mirrored pair would also refuse a large honest file, in which two connections can mirror each other by chance; the limit is 5%. Connections are sampled by a hash that both directions share, so memory is bounded and a sorted file is caught too.

**Measured,** once each: 5,000,000 flows and 33,336 events into a new three-node cluster on loopback, on a shared 32-core machine at a load average of 70 to 90.

| File | Wall time | Flows a second | Importer's CPU | Peak memory |
|---|---|---|---|---|
| CSV | 2.5 s | 2.0M | 6.8 s | 212 MB |
| JSON Lines | 4.9 s | 1.0M | 17.0 s | 163 MB |

In an earlier import of the same CSV, `recompute --to` found no difference in the 12 windows. It found none either after an import of 1.5M flows was interrupted with a node killed, and then run again.

Against release 0.2.0, on four threads of a shared machine, as medians of three alternating runs. The CSV and JSON have 3,000,000 flows and 300,000 events, and the capture has 300,000 events. Both releases print the same.

| | 0.2.0: wall, CPU, memory | With the table of names |
|---|---|---|
| `recompute`, CSV | 19.6 s, 25.5 s, 302 MB | 8.1 s, 24.8 s, 369 MB |
| `recompute`, JSON | 21.2 s, 33.1 s, 267 MB | 8.1 s, 24.8 s, 378 MB |
| `recompute`, Hubble | 3.4 s, 9.8 s, 86 MB | 2.5 s, 8.0 s, 98 MB |
| `import`, CSV | 6.5 s, 10.1 s, 121 MB | 6.2 s, 9.5 s, 144 MB |
| `import`, JSON | 8.7 s, 18.0 s, 89 MB | 6.5 s, 10.2 s, 117 MB |
| `import`, Hubble | 2.8 s, 9.4 s, 94 MB | 2.4 s, 7.8 s, 101 MB |

Files of 2,000 flows take under 0.1 s in both. The recomputation first kept each event whole, and took 627 MB (9885d4f).

## Fine points of an import's rows

| Row | Needs | May have |
|---|---|---|
| A flow | `time`, `src` and `dst`; or `time`, `src_ip`, `dst_ip` and `dst_port` | `src_port`; the [API's](../docs/api.md#sending) `kind`, `undirected` and `translated`; `failed`, or a firewall's `action` or `verdict` such as `deny`, or Zeek's `conn_state` |
| `kind` is `acquire` | `time`, `address` (or a prefix), `workload`, `service` | `end`, `sighted`, `role`, `until_released`, `name`, `node`, `zone`, `version` |
| `kind` is `release` | `time`, `address`, `workload` | |
| `kind` is `route` | `time`, `service`, `port`, `backend` (empty to remove the route) | `backend_port`, `until_released` |
| `kind` is `unready` or `ready` | `time`, `service` | |

An acquire's `end` ends its term, and may lie in the future. Of several, such as `expires_at` and `released_at`, the earliest counts. A table with `start` and `end` needs no `kind`. A release with no `time` is dated by its `end` or `released_at`, if it has one.

A flow's `src` must be the end that opened the connection. NetFlow and the clouds' flow logs list replies too, so a file is refused if 5% or more of its connections have rows in both directions, or 5% of its rows go from a port that others call to a caller's port. Those checks need source ports. Without them, an import needs `--distinct` if two addresses have rows in both directions, or one has rows to two of its own ports, unless all those go to ports from which nothing calls: 22, 25, 80, 443, 8080 and 8443. So it does if such a row is the way back of one that has a source port, or if rows go from one address to two ports from 32768 up of another.

| A flow's field | Such as | Effect |
|---|---|---|
| Its observer | `exporter`, `sampler_address`, `interface_id`, `reporter` | Rows of one connection that different observers in a file give within a minute are one flow, at the earliest of their times, which failed if any did. The others are witnesses. Import a log that still grows with [`--more`](../docs/importing.md#importing-a-series-of-files), since a row that comes after its call was sent is only a witness. This needs source ports, and a file of at most 16 million such rows, which are held in memory. Two files of one command are refused if different observers report one of their first 4 million connections in both; join them into one. If several observers report the same addresses and callee's port within a minute or two, and a row of one has no source port, an import needs `--distinct` |
| The caller's address before a NAT, or the callee's after one | `pkt_srcaddr`, `pkt_dstaddr`, `nat_dst_ip`, `postNATDestinationIPv4Address`, or any name with such words | The file is refused if it differs from the row's own. Put it in that one's place |
| Its protocol | `proto`, `protocol` | Rows of ICMP are skipped, with a note |
| Zeek's `history` of a TCP row with no `S` and no `h` | | Its `conn_state` is no failure, and it is undirected as below. A lone FIN or reset is only a witness |
| Zeek's `conn_state` of `OTH`, which says that no opener was seen | | The row is undirected, unless its source port is in a [higher range](../docs/importing.md#hubble) than the other |
| A rate of sampling | `sampling_rate` | Unless it is 0 or 1, the file's windows get `probe_blind` |

Case, spaces and punctuation in a field's name don't matter. Common other names work too, such as `timestamp`, `source_ip`, `srcaddr`, `dest_port` and `dport`. Fields with no effect are named in a note. One that would change what a row means is refused: an unknown `action`, a true `is_reply`, a `start` or `flow.start` that differs from the row's `time`, a release's `released_at` that does, the `end` of a route or of `unready`, a lease's `port`, `ttl` or `netmask`, or a time in an endless lease's row whose name suggests an end, such as `end_date`. So are an end or an outcome that JSON gives as an object, a quoted value that spans a line like a record, and a route in JSON that has unknown fields and no `backend`. Every name of a verdict or an end is read, so an empty `released_at` does not hide `expires_at`. An end in the year 9999 is none. `NULL` and `\N` are empty values, except as a service or a workload.

CSV may have commas, semicolons, tabs or `|` between columns. Title rows, empty rows, repeated headers and lines that start with `# ` are skipped. A record above the first header is refused, and so is one that may have been meant as a comment, such as `#cart-1,cart,…`. A last row with no line end is refused if a longer one could mean something else, since the file may have been cut short. If it is whole, add the line end or give `--whole`. JSON may be indented or in an array, and may hold whole request bodies. A body that a file repeats under one `source`, `run` and `seq` counts once, and one that is in two files is refused. A body's `lost` or `blind` puts its notice on all of the file's windows. Text is UTF-8, or UTF-16 with a byte order mark.

### Renewals

A row's end is that of its own term alone. So a later row may renew a lease at its end or before, in the same file or another, and in any order.

Two rows with one start are one term. In one command they are refused if they have two ends, unless the earlier has a name such as `released_at`. A later import may give a term its end, or an earlier one. If it gives a later one, it stops before its flows and is [unfinished](../docs/importing.md#unfinished-imports): start that row at the old end, and run the command again. It also stops at a renewal that overlaps the end of a term which release 0.4.1 or earlier imported. While such an end may be unsettled, importing terms takes a token that can read.

A lease event's `source` decides which later acquires end an `until_released` lease. The import sends the event under that name, or under `import` if the row has none. It leaves that source's progress and state alone, by setting `events_only` in the request. If an agent has that name, its next listing ends those leases.

- **A bad file sends nothing.** Every row is checked first, and the error names the file, the line and the cause. Checked flows wait in `$TMPDIR`, at up to 47 bytes each. A file that has grown or has several networks takes that again each time it is split, and files of one time take 14 bytes a flow more while they are compared.

If a lease event is older than all history and the cluster does not have it, nothing is imported and no hold changes. But if the token may read, the old events of leases that are over in the cluster too, and old routes that the files replace by then, are left out and counted, so that an old file can be imported again.

## Fine points of what recompute compares

`leasemap recompute` applies the rules for [owners](../docs/addresses.md) and [edges](../docs/answers.md) directly, with none of the cluster's code for them. It prints edges, relays and hops, with their failed flows, and the possible calls that witnesses and undirected flows show; `--matching-from` takes an upgraded cluster's [`matching_from`](../docs/answers.md#witnesses-and-undirected-flows), which `--to` reads itself; `--windows` prints each window apart, and `--json` prints JSON. Lease events and counts are held in memory, and flows are not.

If a cluster answered that an event came too late, add its `effective_from` to the record, as a field or a column. `import` ignores it. If a lease source was retired or went over to claims, add a release for each lease that this ended, and a route with no backend for each such route. If it [reserves its scope](../docs/scopes.md#scope), give its requests' bodies in one file, in the order in which they were acknowledged, each with its `complete_before`. Where it was retired, add one with an empty `scope`.

`--claims FILE` has the JSON bodies of the requests of [epochs](../docs/addresses.md#epochs), in the order in which they were acknowledged. Add `effective_from` to each claim that came too late. If a listing left out a claim while its source had stopped, add to its last request the `settled_before` that the cluster had until then.

With `--to`, it compares each final window from the files' first flow to their last with the cluster's, so the files must hold all that the cluster acknowledged for that time. It prints the rows whose flows or failed flows differ, and exits with 1 if there are any or if no window was compared. Windows from before the cluster's history are counted apart. So are those of an hour that it keeps as a whole, if the files cover only part of that and it has more flows; there, only rows in which it has fewer than the files differ. Possible calls are not compared where the cluster warns of late records, which add to those and hide them. Nor are they, or requests, before the status's `upgraded_at` if the files have access logs, since each release reads those by its own rules. The command counts the windows that differ so. With `--wait`, every window must be final by then.

It also gives its own counts and leases to the cluster's judge, and lists the [outages](../docs/answers.md#failed-calls) that the flows show. If the windows are equal, `--to` then compares each final outage's times, counts and victims, and exits with 1 if any differs. That checks all that leads up to the judge and keeps its records, but not its rules. What the files alone don't decide is counted apart:

| Not compared | Because |
|---|---|
| Any outage, if the cluster has earlier flows, or keeps the first window by the hour | Those set what is usual |
| Those that began before `upgraded_at`, or share time with such a one of their service | An earlier release's judge may have dated them |
| A service's, from the first that is not final, is `unrelayed` or is `not_seen_to_recover` | Those depend on which probes were silent |
| Those of a service that an access log names, that has been unready, or that is at a front whose route is in doubt | Only flows and leases are judged again |
| The `slow` ones of a service with a `slow-after` setting | Nothing records when it was set |
| `severity`, `root` and `expected` | They are worked out on asking |
