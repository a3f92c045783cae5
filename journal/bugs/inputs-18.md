# inputs-18: imported request bodies lost their `lost` and `blind`

**Found by** a tester, as inputs-18.

**Showed.** Their windows were final with no notice.

**Cause.** Both were among the statements that an import ignores.

**Fix.** They are reported as Hubble's lost events are. A file that has them and no flows is refused.

**Cost.** The notice is on all of the file's windows.

**Test.** `TestWhatAnImportLacksIsMarkedOnItsWindowsAlone` in `test/e2e`.
