# klaxons-14: an outage had another cause by its id than in the list

**Found by** a tester, as klaxons-14.

**Showed.** db's outage went on as a worse one after an hour. The list had api's as caused by db, and its own page had it as a root that pages.

**Cause.** An id was ranked only among the records around its start.

**Fix.** One that lasts longer is ranked among all those of its time. That costs a second read.

**Test.** `TestAnOutageHasTheSameCauseByItsIDAsInTheList` in `internal/query`.
