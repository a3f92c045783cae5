# Search 64 names at a time

**The problem.** Each search put every name in lower case, tested it and sorted the matches. Among 4 million names and with 20 people searching, answers took 10 s, acknowledgements 3.6 s and a node 5 GiB.

The results had to stay the same. That rules out most indexes, because an answer counts *all* names that contain the text, and `job` is in half of them. Suggestions need the names within three edits, with or without their namespace.

| Option | Why not |
|---|---|
| Trigram lists | A text of four letters or more must be checked against each candidate to get the count, and there may be millions. About 90 million entries. |
| A suffix array | It counts places, not names. About 400 MB, and costly to change 20 times a second. |
| A trie, with an automaton for edits | Good for prefixes and edits, but a part near the end of the names visits every node. |
| **Sorted chunks, stored by position and bit** | Chosen. Still a scan, but of 64 names an instruction, and only of the bits in which a chunk's names differ. |

Only the last was built; the others' sizes are arithmetic.

A chunk has up to 2,048 neighbouring names of one length, with their first slash at one place. Length is also the order of results, so ranking looks at about one name a chunk. The table of edit distances runs on the same bit sets, in a band that is at most four wide, and stops once no name is left. It runs for 0, 1, 2 and 3 edits in turn, until there are five suggestions, so no distance is ever computed for one name.

The index is immutable, and a change builds again only the chunks that it touches. It learns of changes by comparing the pointers of the lease table's pages of names, so it is in no snapshot and needs nothing of the control log.

## Measured

`go test ./internal/query/search -run xxx -bench FourMillion -v`, on a shared 32-core VM:

| | Mean | Worst |
|---|---|---|
| A search, for 1,000 rows | 1.6 ms | 23 ms |
| Suggestions | 4.6 ms | 23 ms |

The index takes 37 MB, and 3.4 s to build. The old scan lives on in `searchtest`, where the tests and `leasemap bench strain names` check answers against it.

## Left open

- A search in the first seconds after a start waits for the index.
- `limit=0` lists every match, and takes the memory for that.
