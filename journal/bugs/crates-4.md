# crates-4: an earlier run's unreadable batches left their windows with no notice

**Found by** a tester of [the fix of tides-2](tides-2.md), as crates-4.

**Showed.** A probe with inferred progress restarted, and gave up 35 spooled files. Their windows were final with no `flows_lost`.

**Cause.** A report reached back no further than its own run's start, and a file that was never read had no time.

**Fix.** With no stated progress it reaches back to the batch's first flow, or else to the time in the file's name.

**Cost.** The time since then is marked too.

**Test.** `TestTheLossOfAnEarlierRunsBatchIsReportedFromItsTime` in `client`, which fails without the fix.
