# panes-8: a pinned first page was about today

**Found by** a tester, as panes-8.

**Showed.** An outage that went on at the pinned time was under "Ended".

**Cause.** Rows were grouped by whether they have ended by now.

**Fix.** They are grouped by the range's end, which the title names.

**Test.** The story "a pinned first page is about its own time" of `TestOutagesHavePages` in `internal/serve/web`.
