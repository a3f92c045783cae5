# bugles-10: a dead proxy's page went for good to a backend that was briefly unready

**Found by** a tester, as bugles-10.

**Showed.** The backend was unready for 30 s, five minutes after the proxy had died.

**Cause.** Having been unready at any time explained all of a proxy's refusals.

**Fix.** It does not once calls have been refused for over a minute while the backend was ready, or while the proxy refuses ready ones too. Both page while the backend is unready.

**Test.** `TestABackendsLaterUnreadinessTakesNoPageFromADeadProxy` in `internal/outage`.
