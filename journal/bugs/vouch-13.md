# vouch-13: an import dropped the end of an `until_released` row

**Found by** a tester, as vouch-13.

**Showed.** A live source acquired the same workload inside the row's term. The row's workload was then a final caller for ever.

**Cause.** The fix of [inputs-7](inputs-7.md) left out an end after any later acquire, but another source's does not end a promise.

**Fix.** A workload that the import promises at a place keeps its ends there. History does not say whose an acquire is.

**Cost.** Such a row that is imported after its renewal ends that too, as in 0.4.0.

**Test.** `TestAPromisedRowKeepsItsEndDespiteALaterAcquire` in `internal/tools/importer`.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.
