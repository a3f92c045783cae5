# twins-13: a shorter copy of an unsorted log counted twice

**Found by** a tester of the fix of [loads-1](loads-1.md), as twins-13. Release 0.5.0 has it too.

**Showed.** 4 flows were final as 7.

**Cause.** The copy had another earliest time than the import.

**Fix.** A shorter file at an import's path is refused if its times lie within the import's.

**Cost.** None.

**Test.** `TestAnotherReadingOfAnImportedPathIsNotDistinct` in `internal/tools/importer`.
