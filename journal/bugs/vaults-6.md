# vaults-6: an opened backup gave an all-clear where its cluster had warned

**Found by** a tester, as vaults-6.

**Showed.** After `restore --dir`, a backend behind a machine with no probe had no caller and no warning.

**Cause.** The warning of [rolls-5](rolls-5.md) was only for a fleet with probes, and a backup does not say whether it had any.

**Fix.** It is also given while no flow source reports.

**Cost.** An opened backup gives no all-clear about a callee, even for a fleet that never ran the probe.

**Test.** `TestAFleetOfProbesGetsNoAllClearFromBeforeARestore` in `internal/query`, which fails without the fix.
