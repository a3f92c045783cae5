# tides-9: a new run overtook a spool that was briefly unreadable

**Found by** a tester, as tides-9.

**Showed.** The volume was away for 10 s after a restart, and 11 of 20 spooled flows were late.

**Cause.** With inferred progress a run waits behind its predecessor's batches, but not behind refused ones, and an unread one passed for refused.

**Fix.** It waits behind unread ones too, until they are sent or reported as lost.

**Cost.** Such a run's live flows may wait for a minute, in memory if the volume is away.

**Test.** `TestNoRunOvertakesASpoolThatIsBrieflyUnreadable` in `client`, which fails without the fix.
