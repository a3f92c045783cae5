# sirens-1 and others: keeping outages for longer paged for healthy services

**Found by** a tester of the fixes for [cords-5](bug-cords-5.md), [legs-3](bug-legs-3.md), [legs-10](bug-legs-10.md), [rolls-8](bug-rolls-8.md), [oncall-9](bug-oncall-9.md) and [single ports](bug-one-port-given-up.md), which caused them.

| Showed | Cause | Fix |
|---|---|---|
| A job that ended behind a scraped proxy paged (sirens-1) | Lookups or retries that were as many as the scrapes passed for their relays | Matching counts show nothing. The rule is gone |
| A service that had recovered went on paging (sirens-2) | A caller that had left counted for a day | It counts only while the service has no address, or is unready |
| A pool paged once it was older than `fine-retention` (sirens-3) | Two bursts were spread over the time between them | The relay needs a third of its edges' rate |
| An outage made a real caller only possible (sirens-4) | Retries and refusals spoiled the counts that tied it | [Counts no longer tie it](bug-sirens-5.md), so an outage changes nothing |
| A dead backend was `reached`, and did not page (sirens-9, sirens-10) | It had outlived some refusals, or another backend | Only a service that had been called at most once a minute can be |
| A failover to a pooled backend paged (sirens-12) | The new backend never kept up, so the old one was judged | A service that is first reached after a stop may have taken over |
| A probe that ended in a pause of the calls paged (sirens-13) | Relays were due by the clock | Only windows with calls count |

**Cost.** Each gives back part of its fix, as those files say. A leg that has stopped takes one more reading.

**Test.** `TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown` and `TestOldHistoryOfMiddleboxesEndsNoOutageAndMakesNoAnswerPartial` in `test/e2e`. Each story fails without its fix.
