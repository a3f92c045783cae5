# twins-8: one ICMP error that was seen twice failed two calls

**Found by** a tester of the fix of [field-3](field-3.md), as twins-8. That fix caused it.

**Showed.** A healthy stream failed beside a refused datagram.

**Cause.** Each sighting counted as an error.

**Fix.** Between two addresses, only the observation point that saw most errors counts. An error that names no point, within 50 ms of the one before it, may be that one again. Two real errors are as far apart as their calls, so it refuses only a call within 50 ms of the one that the first refused.

**Cost.** Without observation points, one error that is seen twice still fails two unanswered calls to one host that began within 50 ms. Two refused calls give the very same events.

**Test.** `TestAnICMPErrorFailsTheUnansweredCallBeforeIt` and `TestAnICMPErrorThatNamesNoPointFailsOneCallHoweverOftenItIsSeen` in `internal/tools/records`.

Its script in `test/known` is expected to fail. Failing only the later call would draw a refused call as good whenever both were refused.
