# stewards-6: a batch that 0.5.1 had saved got 409 when it was repeated after the upgrade

**Found by** a tester, as stewards-6.

**Showed.** The very same JSON was told to start a new run, which would have counted it twice. An interrupted import of such rows could not be finished.

**Cause.** A translated witness that has failed has had other marks since 0.6.0, and so its batch has another checksum.

**Fix.** If a JSON body with such a record gets `conflict`, its node submits it again with the old marks. The name is taken, so that can only be a duplicate or a conflict. The importer takes the conflict of such a batch for a duplicate, as in [wardens-14](wardens-14.md). Storing both checksums was not built, since it changes the log's entries.

**Cost.** A JSON batch with witnesses is decoded once more.

**Test.** `TestABodyThatRelease051SavedInOtherBytesIsADuplicate` in `test/e2e`.
