# What could be deleted for 0.5.0, and what could not

## The problem

Replacing guesses with rules was meant to leave less code outside tests than the 107,476 lines of Go and JavaScript at b3e646f6. At 3810831f there were 112,804. **The aim was missed.** A search for code that could go with no change in behaviour removed about 40 lines.

The importer had shrunk by about 790 lines, the agents' ledger by 280 and the probe by 110. But the lease table had grown by 1,130, the readers of files by 870, `recompute` by 720, queries by 630 and the Kubernetes source by 470.

## What was tried

The guess was that so many rewrites had left orphans and copies. It was wrong.

| Search | Found | Deleted |
|---|---|---|
| `deadcode` on both modules, and a count of the uses of every name outside tests | Mostly the public client, the simulator and `recompute`'s oracles | `platform.Warm`, which nothing had called since cc968e04 |
| Fields that are never read or never set | Mostly parts of keys, decoded inputs and stored layouts | `records.Batch.Flows` |
| Unused top-level names in the map's scripts | None | |
| Runs of four equal lines, functions of like shape, and functions of the same name | 32 pairs of like functions, nearly all under ten lines | One of the two `readPiece`s, and the body of `records.compareBools` |
| Code for old programs | Three places | The probe's `--last`, which did nothing, and is not in 0.4.1's manual |

## What was kept, and why

These were judged by reading. None was removed as a trial.

| Kept | Why |
|---|---|
| The client's check of an advertised address before its first write | A node of 0.4.0 ignores `Leasemap-Cluster`. It may be of another cluster, which no upgrade step reaches, and would take this one's flows ([inputs-5](bugs/inputs-5.md)) |
| Forwards from a probe of 0.4.0 | Stored batches have them. They leave out some backends, so trusting them would put calls on the wrong service |
| Readers and replay rules of earlier formats, over 1,000 lines | Data of every release must open, and replicas must apply old entries alike |
| `restated` and `release_on_retire` | The agents no longer set them, but 0.4.1's manual describes them, and its log entries have them |
| Tickets for orders | `/v1/tickets` is documented, and 0.4.1's orders replay through `once.Book`. Comparing a revision would be a second mechanism beside it, and would not give a copy the first one's outcome ([backup-11](bugs/backup-11.md)) |
| The pattern rule for slow clocks, and `HeldUpClock` | Senders that don't measure still need them. The least delay over 30 s would miss short spells, and blame right clocks in an overload ([slow clocks](slow-clocks.md)) |
| Rationing, `ConfirmClock` and standby streams | Removing any changes what happens in a fault, so it must first be measured under load |
| `recompute`'s copies of the cluster's logic | It checks the cluster only as long as it shares none |
| Functions of a few lines in two packages, such as `keyOf` and `isFirm` | Sharing one would add a package or a public name to save about four lines |
| The simulator, and accessors that only tests use | Moving them among the tests would lower the count, and simplify nothing |

A large saving needs a decision about the product, such as to open only the last release's data.
