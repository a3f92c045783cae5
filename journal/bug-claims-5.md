# claims-5: retiring one static source ends a range that a running one lists too (regression)

**Found by** a tester, as claims-5.

**Showed.** B1; docs/addresses.md "unless another source has sent them". Plain use: two files have `10.2.0.0/16 office`, and the later source is retired. Expected `office -> web`; got `internet -> web`, no notice.

**Cause.** the later acquire ended the first source's; internal/leases/lease/stale.go `ReleaseAll` releases it; `toAskAbout` skips ranges. Fix: ask about and take back ranges, or spare a lease whose workload a live source has acquired and never released.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
