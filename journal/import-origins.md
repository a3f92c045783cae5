# An import is also found by its rows' numbers

**Problem.** A [digest](import-feeds.md) finds an import only after all those before it in its file, and only while its flows read the same. Expiry and restores forget imports (loads-3, loads-7), an appended row may fail or overtake an imported flow (loads-6), and releases read rows differently (twins-5, operator-9).

**Rule.** Each scope's rows are numbered, and a row keeps its number as the file grows. An import records how many rows its file had, a sum of their hashes, and its own range of rows. In a file that begins with those rows, it is the rows of that range which lie in its own times. That holds for every cut that a plan makes, since each is by row or by time. The count of those rows is checked.

| Option | Outcome |
|---|---|
| Keep a stub of each forgotten import | Not built. A log that is never rotated would keep them all |
| Digest the rows as read, in their order | Not built. Every log with an exporter column would get another ID than 0.5.0 gave it |
| Fold observers' rows in the file's order, so that no appended row regroups them | Not built. The count of a shuffled file would then depend on its order. A log whose rows are regrouped is refused instead |
| **An origin beside the digest** | Chosen. A log whose imports are all remembered takes the same path as before. Imports of 0.5.0 get their origins when a command next names them |

If an import of the file's time is still not found, the file is planned again as each earlier release read it: whole, and cut to the number of flows that 0.5.0 imported from it. The rows that this needs wait in the temporary file.

## Cost

`recompute` of 2 million rows on 4 cores of a busy machine, in three alternating runs:

| Log | Before | After |
|---|---|---|
| No exporter column | 1.57 to 1.64 s | 1.59 to 1.78 s |
| One exporter | 3.14 to 3.93 s | 3.59 to 4.37 s |

## Wrong guesses

Generated histories found the first two before the change was merged.

- The appended rows were first chained to whichever import was found last. A log that grew twice by an equal row then gave one digest twice, and lost the second row.
- An expired import's flow sources outlast its record, and passed for an import of 0.4.1. It was opened again, which moved the start of history back for the whole plan.
- The limit on a request's items was raised for the new fields, though it counts only each list's. A hostile list then took 2.3 GiB, which `TestLongListsAreRefusedBeforeTheyTakeMemory` showed. The limit is now that on imports.
