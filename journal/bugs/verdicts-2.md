# verdicts-2: two stray rejections made `/metrics/edges` time out

**Found by** a tester, as verdicts-2. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** A hang, and a missed page. With 40 services behind a gateway's front and 100,000 flows a second, a scrape took 7 s and left out a service that was down.

**Cause.** Every question searched raw flows for the ports of any failure at a front with several aims, however few had failed.

**Fix.** The rows are first judged for every port, and only callers that would have a row are searched for. A whole result is kept until the node's clock enters the next window, for all questions about the same failures.

**Cost.** A caller that never uses some port would have a row for it, so its strays still cost a search: 1.2 s in the first scrape of that load. Questions that begin at once, or whose search was cut short, don't share one.

**Test.** `TestAFrontsPortsAreSearchedForOnlyOnceAndIfTheyMatter` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.
