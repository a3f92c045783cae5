# oncall-13: alerts had the wrong names

**Found by** a tester, as oncall-13, oncall-17 and oncall-18, and by another as field-5.

**Showed.** A shared proxy's refusals paged for a service that their caller never called. A watched gateway was paged as failing to call itself (oncall-18). A caller behind two failing gateways had one series, whose label flipped and restarted its alert (oncall-17, field-5).

**Cause.** The series between a rare caller's calls were made apart from the others, and lacked a test. Every row was filed under the watched name. A caller kept one middlebox.

**Fix.** One function makes all series. A relay beyond the watched service has its own callee, and each pair of caller and middlebox has a series.

**Cost.** None.

**Test.** `TestASharedProxysStrangerHasNoSeriesBetweenItsCallsEither`, `TestAWatchedGatewaysFailingRelaysHaveTheirOwnCallee` and `TestACallerIsHitBehindEachOfItsFailingMiddleboxes` in `internal/serve/metrics`. Each fails without the fix.
