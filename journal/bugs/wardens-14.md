# wardens-14: an import of an access log that was cut off before finalizing could not be finished

**Found by** a tester, as wardens-14.

**Showed.** Its repeat got `conflict`, and the import stayed open.

**Cause.** The same lines make other bytes at cluster version 9.

**Fix.** A batch's name follows from its lines, so `conflict` for a log's batch shows that those are in, and counts as `duplicate`. That needs no record of the form in which an import began.

**Test.** `TestALogsImportIsFinishedThoughItsSavedBatchesHaveAnotherForm` in `internal/tools/importer`.
