# masts-1: one call to a new service, as a backend died, took away its warning

**Found by** a tester, as masts-1. The fix for [darns-9](darns-9.md) caused it, and it was in no release.

**Showed.** A proxy with no route lost its backend, reported that once to an error tracker, and went on calling DNS. The backend's answer had no `not_relayed`.

**Cause.** Any service that was first reached at the stop was taken for the backend's successor.

**Fix.** That fix is undone, with its story in `TestHealthyPoolsGetNoWarningBehindAFrontWithNoAddressOrAfterAMove`.

**Cost.** darns-9 is open again: a healthy move to under five lasting connections gets the warning.

**Test.** `TestOneCallToANewServiceAsABackendDiesTakesNoWarningAway` in `test/e2e`, in which two of four incidents fail without the fix.
