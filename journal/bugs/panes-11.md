# panes-11: the search box hid a region's absence

**Found by** a tester, as panes-11.

**Showed.** It said that no service had the name.

**Cause.** It dropped the answer's `partial` warning.

**Fix.** It shows that warning in place of those words.

**Test.** The story "a region that is cut off hides nothing in silence" of `TestOutagesHavePages` in `internal/serve/web`.
