# tides-3: `Lost` just before `Close` marked nothing past the last `Advance`

**Found by** a tester, as tides-3.

**Showed.** A reader was stuck for 33 s, reported its loss and closed. Only the first window was marked.

**Cause.** The loss went in the `last`, whose clock the cluster ignores, since a replay watched nothing later.

**Fix.** A run that began or has got within 100 s of its clock reports the loss in a heartbeat before its `last`.

**Cost.** One more request at such a close.

**Test.** `TestOnlyAReplayReportsALossInItsLast` in `client`, which fails without the fix.
