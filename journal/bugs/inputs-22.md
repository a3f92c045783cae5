# inputs-22: a second restart dropped the report of a damaged spool file

**Found by** a tester, as inputs-22.

**Showed.** A final window lacked a synced flow, and had no notice for 5 minutes.

**Cause.** The file was renamed as soon as it was read, and the loss was then only in memory.

**Fix.** The damaged batch stays in flight, holding progress, until the cluster acknowledges its loss. Only then is the file renamed.

**Cost.** A file with 0.4.0's name may be reported twice, if the probe stops between the two.

**Test.** `TestDamageIsReportedThroughASecondRestart` in `client`.
