# k-88: a source whose runs arrive out of order stays awaited

**Found by** a review's generated histories, as k-88. It is open.

**Showed.** Each of 200 sources had three runs, of which the last said `last`. With all their requests in a random order, which the manual does not allow, 145 had not ended. In order, all had.

**Cause,** by reading. A source ends as a request arrives, and not by what all its runs have said. The order in which runs are first heard also counts as a sign of which came later.

**What a fix must mind.** A run with earlier times that is first heard after the `last` may be a dead one's spool, or a live successor whose clock is slow. Without a `clock` both send the same bytes, and ending the source would make the second's flows late.

**Measured.** With a `clock` in each request, all 200 sources end at once. Without, and with a `silence` of 20 s, all had ended after 30 s. So it is a delay, and only where those two histories can't be told apart.

**Test.** Its script in `test/known`, which is expected to fail.
