# demo-test-1: the demo's browser test raced the demo's clock

**Found by** CI, in `TestDemoShowsItsNewCallerAndThenItsOutageOnTheFirstScreen`.

**Showed.** A click on the new caller's row timed out. A delay of 40 s before that click gave the same message.

**Cause.** That row lasts only until the demo's leases arrive, 20 to 30 s later, and the browser had to draw two screen sizes and click twice in that time. A click could also land beside a row that a refresh had moved.

**Fix.** The test first records the real demo's answers at both moments, with no browser, and then shows the browser those. Every assertion is as it was, and the test passes with the delay of 40 s. A question that was not recorded fails the test.
A click that misses is aimed again, which is from [the work that was set aside](../set-aside.md).
Pausing the demo's senders was rejected: the page then gains warnings, which push the rows off the first screen.

**Cost.** The test no longer sees a live page change from one moment to the next; other browser tests do. It still needs the demo to replay its history within about 40 s, as a user does.

**Test.** That one, and `TestClickAimsAgainWhenThePageMoves`.
