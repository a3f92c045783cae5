# quorums-2: a young predecessor cancelled its successor's announcement

**Found by** a tester, as quorums-2.

**Showed.** A run was 4 s old when the next was announced. Windows became final without that one, with no notice.

**Cause.** Any run that began within 10 s of the announced time was taken for the announced one.

**Fix.** The log knows when it first heard each run. One that it heard before that time, less a second of rounding and the clocks' tolerance, is a predecessor.

**Cost.** If the announcer's clock is over 2 s fast, a run that ends within 5 minutes is awaited again. A predecessor under 2 s old still can't be told.

**Test.** `TestARunThatWasHeardBeforeAnAnnouncedTimeIsThePredecessor` in `internal/ingest/flowlog`, which fails without the fix.
