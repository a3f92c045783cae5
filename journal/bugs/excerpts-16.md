# excerpts-16: events that Hubble lost left their window with no notice

**Found by** a tester, as excerpts-16.

**Showed.** Of two rotated captures, the second lost 500 events in the window of the cut, which was final with no warning.

**Cause.** That window's flows went to the first capture, and a loss spanned only the second's share.

**Fix.** That of [excerpts-3](excerpts-3.md). The tester's script passes with it.

**Cost.** None.

**Test.** That of excerpts-3.
