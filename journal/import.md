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
