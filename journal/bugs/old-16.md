# old-16: separate files count a connection or a batch twice, and a filtered capture makes good calls failed

**Found by** a reading of the manual, as old-16.

**Showed.** One connection in two nodes' captures was two flows. So was a request body in two files. After `hubble observe --to-service`, each call was failed.

**Cause.** Each file was summed up alone. A call to a Service counts as refused when nothing follows it, and the filter removes what follows.

**Fix.** Captures whose windows overlap are merged before their flows are made. A batch name in two files is refused, since leaving it out of one would make that file's ID depend on its company. A capture with no event about any backend can't show a good call, so its calls are unsure, with `flows_lost`; if it has nothing else it is refused.

Left: captures of one time that are given to separate commands, against the manual.

**Cost.** All captures' connections are in memory at once. A capture's ID depends on those that it shares connections with (bounds-1).

**Test.** `TestCapturesOfOneTimeAreReadAsOne`, `TestABatchInTwoFilesIsRefused`. The case "no backend" of `TestACallToAServiceCountsOnce` gained other traffic: without any, it is what a filter leaves.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
