# Windows that parked flows keep open close by the ordinary rules

## The problem

During a silence the inner watermarks go on, and the published ones wait. So a window closes twice: inside, and again when it stops taking flows. All the rules
about flow sources were attached to the first. The second followed the lease sources alone. Testers found four bugs in the space between the two marks: a returning source
made windows final past an active probe or import, a missing batch or an abandoned import left no notice, and a repeat counted twice after 25 hours.

## The decision

The second closing goes through the same code as the first. Control works out one time that everything allows: the flow sources' round, imports, pauses, moves and the close delay.
`CloseBefore` takes it as before, and `LateCap` takes as much of it as is published as settled. A log does the same with its own sources, and notes who is absent at both closings.
Whatever asks "can a flow still come?" goes by `openFrom`. This begins with cluster version 9.

| Option | Why not |
|---|---|
| Hold the late mark only by the log's own sources | It misses imports, pauses, partitions and a source at another log |
| Note absent sources only at the second closing | The judge and the answers of a long silence would not know of a dead probe |
| Keep checksums until the published mark too | They take 4 bytes a batch for the whole silence. Names are ranges, and take nothing. A repeat without a checksum is refused, and never counted |
| A Go type for each kind of watermark | `View.FinalBefore` and its kin are read in the shards, queries, the judge and backups. It is still worth doing, as a change of its own |

## Costs

After a return, finality waits for probes, imports and the pause after an outage, as it would have without passing over. The drafts stay that much longer.
A probe that the first closing went on without keeps its notice, even if its flows then come in time.

## Test

`TestPassingOverChangesNoFinalWindow` in `test/finality` plays one history to two clusters, of which one waits. Before the change, all three seeds had unequal windows.
