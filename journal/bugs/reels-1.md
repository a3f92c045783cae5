# reels-1: captures that were joined for a stray hid what lay between them

**Found by** a tester of the first attempt at [nets-3](nets-3.md), which caused it.

**Showed.** Half an hour between two captures was final with no callers and no warning. A node that one capture lacked lost its notice, and a middle capture that came late lost 30 of 90 flows.

**Cause.** The joined file had one span and one coverage.

**Fix.** Captures are not joined. Each group passes its connections' last pods on to the next.

**Cost.** That of nets-3.

**Test.** `TestANextTenantIsKnownAcrossACutAtAWindowsEdge` in `internal/tools/records`.
