# panes-16: the count of services was too low with regions

**Found by** a tester, as panes-16.

**Showed.** The first page said 11 of 20.

**Cause.** Regions have services in common, so a total beyond the limit is a least bound, as the API says.

**Fix.** The page says "At least".

**Test.** The story "a region that is cut off hides nothing in silence" of `TestOutagesHavePages` in `internal/serve/web`.
