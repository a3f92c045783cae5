# ops-8: a full disk went on taking flows

**Found by** a tester, as ops-8.

**Showed.** `simulate` got 67 million flows into disks with 30 MiB free, until leases and orders stopped too.

**Cause.** A stopped log took 256 KiB a tick of any batch from before the settled time. Every refused batch becomes one, by waiting.

**Fix.** On a full disk that room is only for batches that open windows wait for: those over a minute behind the newest stored flow, and those of the sources that are furthest behind. Neither kind keeps opening new windows. There is none once a quorum is down to its reserve, or while memory is short.

**Cost.** A probe whose backlog holds the windows can't deliver it to exhausted disks. It must be retired, or a disk grown.

**Test.** `TestAFullDiskTakesOnlyWhatOpenWindowsWaitFor` in `internal/node`.
