# rolls-2: raising `--delay` made a working lease source look stuck

**Found by** a tester.

**Showed.** After a restart with `--delay 8m` in place of 5s, and enough `slack`, `LeasemapLeasesBehind` fired.

**Cause.** Stated progress can't go back, so it stood still for the difference.

**Fix.** It gains a nanosecond whenever the source knows more. It still stands while a watch is broken.

**Cost.** Progress may be some nanoseconds ahead of the new delay.

**Test.** `TestProgressGoesOnAfterTheDelayIsRaised` in `agent/internal/ledger`.
