# quills-8: another replica's access log passed for one that had been imported

**Found by** a tester, as quills-8, before the change was released.

**Showed.** Two logs of the same five minutes, in whole seconds, were saved to one path and imported in turn. The second "was there already", and its requests were lost.

**Cause.** The fix of [quills-3](quills-3.md) took the same path and the same first and last instants for the same log.

**Fix.** A log must have two requests in a row that its imports name, whatever its path. Their hash has the middlebox, the client and the status.

**Test.** `TestAnotherAccessLogIsNotKnownByItsTimesAndPath` in `internal/tools/importer`.
