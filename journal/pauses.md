# Pauses from large copies

**The problem.** In `leasemap bench strain names` and `scan`, searches and acknowledgements stopped together for up to half a second.

**The guess** was that a large copy kept the collector from stopping the world. Execution traces of the nodes showed no stop of over 20 ms, but something close to it:

1. A slice of 100 MB or more grows. That allocation starts a collection.
2. The goroutine copies the old slice into fresh pages. That took up to 420 ms, and Go can't interrupt a copy.
3. The collector finishes all its other work, and waits to scan that goroutine's stack.
4. Any goroutine that allocates must first do some of the collector's work. There is none, so it sleeps. That includes all of ingest.

In `names` the slice was the lease archive's packed records, and in `scan` the rows of a history file that was being built.

| Option | Why not |
|---|---|
| Keep these lists in pages | It changes every loop over them. It was done only for the join's change log, whose memory mattered too. |
| Size them beforehand | A sum's size is not known until it is done. |
| **Copy in pieces of 256 KB** | Chosen, as `internal/base/bulk`. A goroutine can be stopped between two pieces. |

In one traced run each of `strain scan --duration 8s --seed 13` on a busy machine, the longest marking fell from 420 to 57 ms. Acknowledgements fell from 151 to 39 ms at p99, and from 339 to 75 ms at worst.

## Left open

- Any other `append` to a very large slice can do the same. Only those that traces showed, and those beside them, use `bulk`.
- One earlier scan on an overloaded machine stalled acknowledgements for 150 s. It did not happen again with the same seed, and its cause is not known.
