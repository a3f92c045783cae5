# paths-11: a killed probe's last calls were never checked

**Found by** a tester, as paths-11.

**Showed.** With a wrong `--probed`, calls counted twice with no notice. Without a kill, the notice could follow finality.

**Cause.** Progress did not wait for the check.

**Fix.** Progress passes a call only once it is judged and its notice is stored. A large fleet's probes state how far their checks may trail, and the flow log closes that far behind them, or marks that time. [The design](../probe-checks.md) has what else was tried.

**Cost.** In a small fleet, a probe's progress trails by up to 10 s more. The query about probes and the flow log's state have new fields.

**Test.** `TestCallsThatAKilledProbeHadYetToCheckAreNoticed`, `TestNoWindowMayCloseBeforeItsNoticeInAFleetOfAnySize` and `TestNoWindowClosesUncheckedWithoutANotice`.
