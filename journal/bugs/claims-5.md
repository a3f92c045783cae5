# claims-5: retiring one static source ends a range that a running one lists too (regression)

**Found by** a tester, as claims-5.

**Showed.** B1; docs/addresses.md "unless another source has sent them". Plain use: two files have `10.2.0.0/16 office`, and the later source is retired. Expected `office -> web`; got `internet -> web`, no notice.

**Cause.** The later source's acquire had ended the first's, retiring released it, and ranges were not taken back.

**Fix.** A static source that finds its own line leased by another, with the same workload, service and role, sends a copy of that acquire. Retiring either source then spares it, and retiring both ends it. It also asks about ranges, and takes them back. That alone was not enough: a retirement lets the windows settle at once, and the take-back had the instant of its own workload's release, which made it empty. The map now dates such a vacancy a nanosecond later, which mends a shared line for one address too.

**Cost.** `ask_ranges` in the request. The copy takes up to 5 s. If the two lines differ in their service or first address, the running source has the range back only from the settled time, and the time before goes to a wider range.

**Test.** `TestLineSecondsAnotherSourceThatSaysTheSame` and `TestRangeIsTakenBack` in `agent/internal/ledger`, `TestVacancyBeginsAfterAReleaseOfTheAskersOwnWorkload` in `internal/leases/lease`, and `TestLeaseThatTwoAgentsHaveSentEndsWhenBothAreRetired` in `internal/leases/control`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
