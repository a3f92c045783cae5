# bugles-1: a dead service's page went when its metrics port came back

**Found by** a tester, as bugles-1.

**Showed.** web had backed off at 8080, and the scraper's good calls at 9090 ended the outage.

**Cause.** An outage was dark only if none of its ports answered, and victims that failed together were taken to recover together.

**Fix.** While a victim that would page by itself is not served, and nobody is at its ports, others' good calls end nothing.

**Test.** `TestAVictimThatIsServedAtOnePortEndsNoOutageAtAnother` in `internal/outage`.
