# bounds-15: an import that saved no flow had its grown log refused

**Found by** a tester, as bounds-15.

**Showed.** It was stopped among its lease events and given up. With one more line, the log was refused as a repeat.

**Cause.** Marks were placed before the lease events.

**Fix.** They are placed just before the flows. The check runs again first, since another import may have come while the events went.

Not taken: ignoring a mark whose sources have stored nothing, since a batch may still be on its way. So an import that was stopped after its mark must be finished with the same file.

**Cost.** An import with leases checks its flows twice.

**Test.** `TestALogMayGrowIfItsImportStoppedAmongTheLeases`, `TestAFileThatComesWhileAnImportSendsItsLeasesIsNoticed`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
