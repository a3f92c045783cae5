# bounds-13: a true capture of an outage is refused

**Found by** a tester, as bounds-13.

**Showed.** One pod's capture, whose only Service had no backends, was refused for a filter that it did not have.

**Cause.** It has only the socket events from before a backend is chosen. A capture of good calls that was taken with `--to-service` has the very same events.

**Fix.** The premise was wrong: [Cilium sends no event for a Service with no backend](../capture-coverage.md). Such a capture is of calls that were not refused there, so it is now imported, with no failures and a notice.

**Test.** `TestCallsThatOnlySocketEventsShowAreCountedAndNotFailed`.
