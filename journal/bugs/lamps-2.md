# lamps-2: an unready backend lost its page to its sound proxy

**Found by** a tester, as lamps-2.

**Cause.** The fix of [bugles-10](bugles-10.md) added up a crash loop's ready moments, and took a window with no calls for one in which the backend was ready.

**Fix.** Only an unbroken minute counts, and only windows with refusals. If the backend is marked unready later than that, both page.

**Test.** `TestABackendsLaterUnreadinessTakesNoPageFromADeadProxy` in `internal/outage`.
