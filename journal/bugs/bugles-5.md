# bugles-5: a blocked victim that gave up beside an expected failure lost its page

**Found by** a tester, as bugles-5.

**Showed.** Another caller was served at 8080, so web's ports fell to the expected one.

**Cause.** [sprints-8](sprints-8.md) kept only the ports that had not answered anybody.

**Fix.** A victim with no good call keeps those too, for the hour that an outage with no calls lasts.

**Test.** `TestAVictimThatGivesUpKeepsAPortThatAnswersOthersForAnHour` in `internal/outage`.
