# inputs-25: Hubble's lost events marked all history back to the oldest lease row

**Found by** a tester, as inputs-25.

**Showed.** An hour that was final four hours before the capture got `flows_lost`.

**Cause.** A notice runs from its source's previous statement, which was the import's hold.

**Fix.** The source that reports a loss states the file's first flow before it does.

**Cost.** One more request.

**Test.** `TestWhatAnImportLacksIsMarkedOnItsWindowsAlone` in `test/e2e`.
