# inputs-27: one old flow in a blind spell marked all history since

**Found by** a tester, as inputs-27.

**Showed.** A spell of 5 s put `probe_blind` on ten days.

**Cause.** The stray's batch said `blind` too, and a notice starts no later than its batch's first flow.

**Fix.** As for inputs-10, strays report no blindness.

**Cost.** None.

**Test.** `TestStraysReportNeitherLossNorBlindness` in `client`.
