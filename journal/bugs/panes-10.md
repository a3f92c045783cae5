# panes-10: a filter stayed on unseen

**Found by** a tester, as panes-10.

**Showed.** An edge's page gave a tenth of it as all, and a called service had "No callers".

**Cause.** Only a service's page had the regions' pickers, and an empty list named no filter.

**Fix.** An edge's page has them too, and an empty list names each filter.

**Test.** The story "a filter is never unseen" of `TestOutagesHavePages` in `internal/serve/web`.
