# klaxons-11: `outages` and `failing` gave an all-clear over late failed flows

**Found by** a tester, as klaxons-11.

**Showed.** 3,000 failed calls were acknowledged as late, and both commands found nothing, with exit code 0.

**Cause.** They read only the judge's records, and no late rows.

**Fix.** An answer with nothing failing also reads the late rows, if any region has ever taken some, and warns of those that failed. The scrape that pages does not.

**Test.** `TestNoAllClearHidesFailuresThatTheJudgeHasNotSeen` in `internal/query`.
