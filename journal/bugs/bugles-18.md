# bugles-18: a service that already failed 30% for its cause got no page when it died

**Found by** a tester, as bugles-18.

**Showed.** api died by itself 25 minutes into db's outage, which went on explaining it.

**Cause.** An outage could become far worse only from a share of under 20%.

**Fix.** A greater share that has stood for ten minutes does, once nearly all calls have failed for a minute.

**Test.** `TestAServiceThatDiesLongAfterACauseHasHurtItPages` in `internal/outage`.
