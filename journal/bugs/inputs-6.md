# inputs-6: a later import was an earlier one's rival

**Found by** a tester, as inputs-6.

**Showed.** One import had an `until_released` lease, and the next gave the address to a new tenant. Its 60 calls were unattributed.

**Cause.** Events went under `import` only if the files had a source or `until_released`, and otherwise under the import's own name.

**Fix.** Events always go under their source, which is `import` by default. The import's own source only holds the watermarks. Its name now depends on every field of the events, so imports that differ in a prefix or a backend share no hold. A hold under the name that 0.4.0 gave is taken up.

**Cost.** A file that 0.4.0 imported adds a copy of each event if it is imported again.

**Test.** `TestALaterImportTakesOverALeaseThatIsUntilReleased` in `test/e2e`, and `TestImportsOfDifferentRangesShareNoHold` in `internal/tools/importer`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
