# panes-6: What changed found nothing, minutes into an outage

**Found by** a tester, as panes-6.

**Showed.** Its link compared the last 5 minutes with the 5 before.

**Cause.** It had the range of the other links.

**Fix.** It compares the outage's first minutes, up to 5, with those before.

**Test.** The story "an outage's page is about that outage" of `TestOutagesHavePages` in `internal/serve/web`.
