# relays-6: checks held back the page of an outage that had been dated earlier

**Found by** a tester, as relays-6.

**Showed.** 11 of 60 slow decays beside a machine's checks were still warnings after 170 s at 20%.

**Cause.** The stretch's first cell was known by the outage's start, which dating it again moves. The fix of [chimes-1](chimes-1.md) brought it.

**Fix.** It is also known by where the outage first showed.

**Test.** `TestChecksDoNotDelayThePageOfADecayThatIsDatedEarlier` in `internal/outage`.
