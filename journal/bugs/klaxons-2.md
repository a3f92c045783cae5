# klaxons-2: a page resolved when its victim's probe died, and never came if that lagged

**Found by** a tester, as klaxons-2.

**Showed.** One of two callers was blocked. Its probe died, and the page resolved a minute later.

**Cause.** The newest windows looked watched, and the other caller's good calls in them diluted the share.

**Fix.** Severity falls only by the victims' own good calls, whichever sources are missing. A probe that is passed over is also missing from open windows. [The rule](../lost-pages.md#2-a-page-follows-its-victims) has the cost.

**Test.** `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`, and `TestAProbeThatIsPassedOverIsMissingFromOpenWindows` there.
