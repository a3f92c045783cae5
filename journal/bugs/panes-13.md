# panes-13: a page whose node was dead gave an all-clear

**Found by** a tester, as panes-13.

**Showed.** It said "No outages in this range" and "Nodes up 3 of 3" under its banners.

**Cause.** Only the banners knew that the answers were old.

**Fix.** An answer that could not be renewed gives no all-clear, is not "now", and shows no state of the cluster.

**Test.** The story "an answer that can't be renewed is no all-clear" of `TestOutagesHavePages` in `internal/serve/web`.
