# doubts-4: a static file that was rolled back by a link or a directory passed for unwritten

**Found by** a tester, as doubts-4.

**Showed.** During a stop of the source, `current` led to another release and then back. 18 of 18 calls to cache were final as db's, with no notice. It was the same with a directory that was moved away and back.

**Cause.** `placedAt` dated only the file, and the links in the path as it was given.

**Fix.** It also dates the links that those lead through, and each directory whose last change was not to its entries, if its parent changed too.

**Cost.** A change of a directory's owner or mode during a stop counts as a move, if its parent changed in that stop as well.

**The rest.** A directory that is moved back and then gets a new file has the same times as one that stayed, and got a new file as its parent did. The first fix took both for unmoved. Both now count as moved, so the answer claims neither.

**Its cost.** A stop goes to nobody, with `leases_unwatched`, if two successive directories of the path both change in it. A parent with the sticky bit, such as `/tmp`, always changes, so directly under one the first rule stays, and this move is still missed.

**Test.** `TestLinkThatAnotherLeadsThroughDatesTheFile` and `TestDirectoryThatWasMovedDatesTheFileAndOneThatWasWrittenInDoesNot` in `agent/internal/static`.
