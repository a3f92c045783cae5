# panes-14: an hour's share was given as that of 30 s

**Found by** a tester, as panes-14.

**Showed.** A total outage of over a day ago showed 6.9% under "30 s before".

**Cause.** That time is kept only by the hour.

**Fix.** The column is then headed "In that hour".

**Test.** The story "a share by the hour says so" of `TestOutagesHavePages` in `internal/serve/web`.
