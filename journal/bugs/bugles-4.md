# bugles-4: a cause that had only warned took a dead service's page 20 minutes later

**Found by** a tester, as bugles-4.

**Showed.** api paged, and its page went when cache, which had failed 1% of its calls, died too.

**Cause.** [sprints-9](sprints-9.md) judged the first rise by the victims' share, and only where the level shifted.

**Fix.** Every outage records when it first had the share that pages. One that had it over a minute before its cause did keeps its page.

**Test.** `TestACauseThatOnlyWarnedTakesNoPageThatHasBeenSent` in `internal/outage`.
