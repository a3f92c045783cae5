# ledges-4: an access log on a container's standard error was lost with no notice

**Found by** a tester, as ledges-4, before the change was released.

**Showed.** With `access_log /dev/stderr` none of 400 requests counted, a dead service did not page, and the status was healthy.

**Cause.** [Such lines give no request](couriers-4.md), and were left out as a diagnostic is.

**Fix.** A whole request's line there is reported as lost. The reader refuses to start if its sample has lines like requests there, and none on standard output. That alone would miss an nginx in which only some servers log there. A stop in mid-run was tried: it holds windows open, and a client could cause it while a log is empty.

**Cost.** If a container's nginx serves files, a client can forge such a line, and so a `flows_lost` notice. It still makes no request. A needless notice is better than a silent loss.

**Test.** `TestAnAccessLogOnStandardErrorIsRefusedOrReported`.
