# klaxons-3: an outage that did not page explained a dead service's

**Found by** a tester, as klaxons-3.

**Showed.** A tenth of a dead service's calls to its database failed. Nobody was paged until the leases came, or for over 200 s if they did not.

**Cause.** A cause had only to be critical, and a page also needs it to be neither fresh nor recovering.

**Fix.** From an outage that is due a page, causes lead only to those that may page. Good calls that have settled hold no page. [The rule](../lost-pages.md#1-a-cause-must-page-too) has the cost.

**Test.** `TestOnlyACauseThatPagesTakesAPage` in `internal/outage`, and `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
