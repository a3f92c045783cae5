# k-39: a log with no source ports counted replies, and each exporter's row

**Found by** a reading, as k-39.

**Showed.** 50 calls and their replies gave an edge in each direction.

**Cause.** Only a source port ties a row to another of its call, so such rows were not checked at all.

**Fix.** An import that would begin something is refused without `--distinct` if two observers' rows may be one call, or if 5% of the rows go back to a caller at ever new high ports. No row is changed, since neither sign is proof. `recompute` and `--distinct` print a note.

**Cost.** A log of several load balancers with no source ports needs the flag. So may a short one of many servers on high ports that call their caller back. Rows that name an observer take a look-up each, in a table of up to 4 million entries.

**Left.** A few replies, or replies to lower ports, are the very rows of two services that call each other on ports that a scheduler hands out. Refusing a row with no port from an exporter that otherwise gives ports was tried. `TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores` has such rows as calls of their own, and failed.

**Test.** `TestRowsWithNoSourcePortThatMayBeOneCallNeedTheUsersWord` in `internal/tools/importer`, which fails without the fix. The script in `test/known` passed with its 50 calls, and now shows what is left with 10.
