# old-12: chance doublings were sure changes

**Found by** a reading of the journal, as old-12.

**Showed.** Among 2,000 pairs that called at random at one steady rate, some were listed as sure changes.

**Cause.** Twice the rate and 20 flows were enough, and chance gives that to many small pairs.

**Fix.** A sure rise or fall must also pass a G-test at five standard deviations. The others are still listed, as doubtful.

**Left.** The test takes flows to be independent, so calls that come in bursts can still pass it by chance.

**Cost.** A true doubling is sure only from about 75 flows to 150.

**Test.** `TestADoublingThatChanceCouldGiveIsNotSure` in `internal/query`, which fails without the fix.

**Since 0.5.1** bursts don't pass either (known-answers-7). The series of each sure change is read, and the change must be beyond the variation between its successive points. Only settled windows are read, since a late lease could otherwise undo a sure change. That costs two readings if there are sure changes. The fix is from the work that was set aside. `TestBurstsAtOneSteadyRateAreNoSureChange` fails without it.
