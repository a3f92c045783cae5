# bugles-19: a new caller's calls to a dead service's last address made no outage

**Found by** a tester, as bugles-19.

**Showed.** web was renamed as db died, and 9,000 of 9,000 calls failed with no page.

**Cause.** Calls to a released address counted only for callers that the service had had. That was meant, since a stranger may have wanted another service.

**Fix.** They count if the service has no address left, and has answered at that port. A stranger that dials a finished job's address and port now pages for the job.

**Test.** `TestANewCallersCallsToAServicesLastAddressCountWhileItHasNoOther` in `internal/outage`.
