# ferries-1: one untracked call made a probe blind for good

**Found by** a tester, as ferries-1.

**Showed.** After one short IPv6 connection on a machine that tracks only IPv4, or one exempt call beside an exempt loopback, every later window had `probe_blind`. It came with the fix of [sniffs-10](sniffs-10.md), and was never released.

**Cause.** Any call with no entry began the notice, and only an entry for the probe's own datagram ended it.

**Fix.** Only a datagram gives it, since a handshake needs no entry, and it lasts only while there are some. The trial over loopback is not believed if it has failed while a handshake had an entry.

**Test.** `TestOnlyADatagramThatLacksAnEntrySinceConntrackIsOffGivesItsNotice` and the end of `TestEntryFromBeforeDoesNotHideThatConntrackIsOff` in `agent/internal/probe`.
