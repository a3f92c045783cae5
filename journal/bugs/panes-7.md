# panes-7: "Failing now" had an outage's average share

**Found by** a tester, as panes-7.

**Showed.** A service that had failed 3% for 30 minutes, and then wholly, showed 5.3%.

**Cause.** The answer had only the outage's sums.

**Fix.** An ongoing outage has `recent_calls` and `recent_failed`, and a live page shows those.

**Test.** The story "the first page has the share that fails now" of `TestOutagesHavePages` in `internal/serve/web`.
