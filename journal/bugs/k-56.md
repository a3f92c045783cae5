# k-56, k-57: the fault test did not check failures at a proxy in open windows

**Found by** a reading of da6a7293.

**Showed.** `failing-agrees` skipped every pair that ends at a proxy. An open answer could leave such a pair out, or give it any counts. A row that fails only together with such a pair was skipped too.

**Cause.** That commit gave a proxy one row for each target, with the flows that got through, so a row no longer equals its edge.

**Fix.** `check_rejections.go` holds the rows at a proxy or a front to their edge. They share out its failures, have no more served flows than the caller had on that way, and only a target under 5% may lack a row.
Over one window, a proxy's row must equal its edge, as before. No other row may have more failed or served flows than its edges.

**Failed attempt.** The first version allowed no exception, and broke once in 1,827 answers: a row had 49 served flows, and its edge 48. A node reads these rows after the edges, so a flow can come in between.
The reader now asks again when an answer that is not final disagrees with itself, and it is a breach if the second disagrees in the very same way. **That is weaker than before da6a7293** for a pair whose counts change between the two questions.

**k-57.** A later `since` is allowed from 4 failures, where it took 20. But any later window passed then, and now it must follow a minute that is not failing, as the manual says. That rule [found a bug](flapping-since.md), so it stays.

**Cost.** None in the product.

**Test.** Five plants of `TestPromisesHoldThroughFaults`, from "rejections that open windows hide" on.
