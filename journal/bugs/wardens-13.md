# wardens-13: recompute failed a sound cluster over outages that 0.6.0 had judged

**Found by** a tester, as wardens-13.

**Showed.** After the upgrade, five services that had decayed under 0.6.0 were dated otherwise, and `recompute --to` exited with 1.

**Cause.** The judge's rules changed, and nothing recorded from when.

**Fix.** Control records the time at which the upgrade was finalized, and the status gives it as `upgraded_at`. An outage that began before it is counted apart, with those of its service that share time with it.

**Cost.** A field in control's state at version 9. No outage is compared until the upgrade is finalized, nor one in older files that are imported after it.

**Test.** `TestOutagesThatAnEarlierReleaseMayHaveJudgedAreNoDifference` in `internal/tools/recompute/rejudge`, and `TestOnlyAClusterThatHadTheRulesOfVersion8SaysWhenItWasUpgraded` in `internal/leases/control`.
