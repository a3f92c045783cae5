# panes-5: an outage's page had an earlier outage's effects

**Found by** a tester, as panes-5.

**Showed.** "It explains" listed the victims of the service's outage of 7 minutes before.

**Cause.** They were matched by the cause's name alone.

**Fix.** They must overlap it in time too.

**Test.** The story "an outage's page is about that outage" of `TestOutagesHavePages` in `internal/serve/web`.
