# panes-12: an outage's page did not warn of a stopped probe

**Found by** a tester, as panes-12.

**Showed.** Its counts stood still with no warning.

**Cause.** Its answer's warnings are about the outage's first window.

**Fix.** While the outage goes on, the page shows the status's warnings, as the first page does.

**Test.** The story "an outage's page is about that outage" of `TestOutagesHavePages` in `internal/serve/web`.
