# Outages and answers across the upgrade from 0.6.0

The judge's book, questions and parts, batches of requests and the shards' rows had all changed since 0.6.0 under their old numbers.
[A cluster that rolls](rolling-upgrades.md) must keep to the old bytes until it is finalized.

## The book has both forms until then

Release 0.6.0 stores paths and cells as CBOR arrays, which can gain no field. The new state is packed, and knows more of the past.

| Choice | Why not |
|---|---|
| Begin a new book | Ongoing outages would be found again, under other ids, and page twice |
| Write only the old form until finalizing | Each checkpoint would lose what dates an outage, so a judge that restarts would disagree with one that ran on |
| **Write both, under two keys** | Chosen. The book is larger, and slower to write, until the upgrade is finalized |

The old program reads its own key, and drops the other at its next checkpoint. The new one prefers its own, and converts the old if that is all there is.
A converted outage is never dated again, since its id comes from its start.

New excuses are CBOR tags on "no excuse". The old program passes over a tag, and so pages as it always did. A plain number would have been an excuse with no name.

## The rest waits for cluster version 9

- **Rows by IP** would stop an old shard. They begin a minute after finalizing, past every record that was counted without them, so that no late lease takes back a row that was never added. One page for a lost zone needs them.
- **Batches of requests** have version 4 only if they need it. Until the client has heard of version 9, the log reader and the importer leave out what needs it. An import that is cut off before finalizing, and run again after, [takes the `conflict` of a saved batch for a duplicate](bugs/wardens-14.md).
- **Questions and parts** have the cluster version, or between regions the least of those in reach. At 8 the stops are read for one middlebox at a time, as 0.6.0 did.

## Tests

`internal/outage/observe/testdata/book-0.6.0.gz` was written by 0.6.0's code, with outages going on. `test/upgrade/outage_test.go` keeps an outage going
under 0.6.0's own program, through a stop of all nodes, and through a roll there and back beside a region that keeps the old program.
