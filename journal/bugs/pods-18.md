# pods-18: a static file that was moved back passed for unwritten

**Found by** a tester, as pods-18.

**Showed.** While the source was stopped, its file was replaced and the backup was then moved back. The other machine's 18 calls were final as the old line's.

**Cause.** A stop was judged by the file's modification time, which a move keeps.

**Fix.** The file's change time counts too, and so does that of each symbolic link in its path.

**Cost.** A change of the file's mode or owner during a stop also costs that stop. A directory that is moved back with the file in it still leaves no time.

**Test.** `TestFileThatWasMovedBackDuringAStopVouchesForNoneOfIt` in `agent/internal/static`.

**Later.** A tester rolled the file back by a link that another link leads through, as doubts-4. Those count now too. The test is `TestLinkThatAnotherLeadsThroughDatesTheFile`. The moved directory stays: its change time also moves with any entry in it.
