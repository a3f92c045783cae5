# deeds-5: the map refused the standby while the first copy was cut off

**Found by** a tester, as deeds-5.

**Showed.** The first copy had lost the API server and still reached the map. The standby took the turn and got 409 for as long as that lasted.

**Cause.** The first copy could not see that its turn was gone, and each of its heartbeats renewed its hold on the name.

**Fix.** A copy that can't do its work keeps neither the turn nor the name. Once three looks in a row have not renewed its turn, it sends only while it has new progress. It goes on watching.

**Test.** `TestACopyThatCannotWorkLetsItsTurnLapse` in `agent/internal/standby`, and `TestACopyWhoseTurnHasLapsedSendsOnlyWhileItHasNews` in `agent/internal/ledger`.
