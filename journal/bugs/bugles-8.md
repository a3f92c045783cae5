# bugles-8: a service that crashed as its calls failed had no page for an hour

**Found by** a tester, as bugles-8.

**Showed.** api's calls to db failed for 20 s, and api died. db served others throughout, and alone paged.

**Cause.** An outage whose victim has stopped trying lasts for an hour, and explained that victim's own for as long.

**Fix.** An outage takes no page once nobody has failed for a minute and its ports have answered. A victim whose breaker waits longer than that then pages too.

**Test.** `TestAServiceThatAnswersOthersTakesNoPageFromAVictimThatHasStoppedTrying` in `internal/outage`.
