# An earlier run's description could replace its successor's

**Found by** a reading, as lead 6 of the design review, and then shown by a test.

**Showed.** A description that was delayed across a probe's restart was stored over the new run's, until that next asked.

**Cause.** Descriptions were ordered only within a run, since a restarted probe's clock may have been set back.

**Fix.** The source keeps the run whose description was replaced. Further ones of that run are ignored if it began earlier. A run that sends over four of them is at work, and is believed, so no order of arrival can shut a live run out.

**Cost.** A predecessor none of whose descriptions had been stored still looks like a successor whose clock was set back.

**Test.** `TestDelayedDescriptionDoesNotReplaceThatOfTheNextRun` in `internal/ingest/flowlog`.
