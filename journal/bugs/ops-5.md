# ops-5: a file that 0.4.0 imported and read wrongly counted twice

**Found by** a tester, as ops-5.

**Showed.** 200 flows for 100, in a final window, when an `S0` row had the protocol `6`.

**Cause.** A file is known by its flows. Read rightly it has another ID, and 0.4.0 left no mark.

**Fix.** `GET /v1/imports` gives the times that each source has stored. A file that shares open time with one that has no mark is refused, since it may be that one. This serves every change of reading, and a log that has grown across the upgrade.

Not taken: working out the old ID too, which would keep every old misreading in the code.

**Cost.** Until those windows are final, a file of other calls of that time needs `--distinct`. An import's entry in `GET /v1/sources` has a field more.

**Test.** `TestAFileThatSharesTimeWithOneOfAnEarlierReleaseIsRefused`, `TestAListingHasTheTimesOfAnImportsFlows`. The tester's script takes any refusal for a broken run.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
