# excerpts-7: a log that grew after an interruption left its holds for good

**Found by** a tester, as excerpts-7.

**Showed.** The import was killed among its lease events. The rerun exited 0, and nothing became final.

**Cause.** The file's sources held from the start, under an ID that the grown file does not have.

**Fix.** While the events go, one source holds the flows. It is named after the lease hold and the files, and an import that finds the lease hold unfinished ends such sources too.

Not taken: one name for all imports of these events, since the first to finish would end the hold of one that began after it.

**Cost.** One more source for an import with events and flows. An earlier import of the same events lost its hold to a later one with other files. That is [reruns-1](reruns-1.md), whose fix gives each file its own hold.

**Test.** `TestAnInterruptedImportsHoldsEndThoughItsFilesHaveGrown`.
