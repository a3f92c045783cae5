# Import: names, holds and staging

**Problem.** A file must count once however it is imported, a bad file must send nothing, and no window may become final early. Standard input can be read only once.

**Staging.** Files are parsed once, in parallel, into encoded batches in a temporary file. Parsing twice would need no disk, but fails for a pipe.

**Names.** Sources are named after a hash of a file's parsed flows. A hash of its bytes would count a CSV and its JSON twin twice. Naming each batch after its own flows would make a grown file count its old last batch twice and the rest once, which is harder to explain than "a changed file is a new file".

**Holds.** One separate holding source would leave a race: it sits in one flow log, and the others hear of it only through the control log's next view. So every source that carries flows first states the earliest time itself.

**What failed.** Importing a 2021 capture into a cluster whose history began in 2025 was refused as expired after the holds were placed. No second run could end them, so they stopped finality for everyone. The oldest event now goes first and alone, and its refusal ends the holds.

**Hubble.** Cilium's API reference says that an absent `is_reply` means unknown, and its layer 7 parser sets the field from the message's type alone, so a layer 7 response is not used as evidence. In the hubble-otel TCP sample, 48 of 57 connections have `is_reply`; SYN flags settle 4 more, and 5 are reported as unknown. In the UDP sample, 74 of 111 are unknown.

**Measured,** once each: 5,000,000 flows and 33,336 events into a new three-node cluster on loopback, on a shared 32-core machine at a load average of 70 to 90.

| File | Wall time | Flows a second | Importer's CPU | Peak memory |
|---|---|---|---|---|
| CSV | 2.5 s | 2.0M | 6.8 s | 212 MB |
| JSON Lines | 4.9 s | 1.0M | 17.0 s | 163 MB |

In an earlier import of the same CSV, `recompute --to` found no difference in the 12 windows. It found none either after an import of 1.5M flows was interrupted with a node killed, and then run again.
