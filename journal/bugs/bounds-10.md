# bounds-10: a filtered capture beside another has its good calls counted as failed

**Found by** a tester, as bounds-10.

**Showed.** 30 of 30 good calls were failed.

**Cause.** Whether a capture is filtered was judged after the join.

**Fix.** It is judged for each file. Its calls are unsure, with `flows_lost`, unless another file shows how they went.

**Cost.** A node whose capture has only refused calls gives a notice, and no failed flows.

**Test.** `TestAFilteredCaptureShowsNoFailuresInCompany`.
