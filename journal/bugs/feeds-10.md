# feeds-10: changing a line's first address gave its others to a range

**Found by** a tester, as feeds-10.

**Showed.** `10.0.0.5,10.0.0.6 checkout` became `10.0.0.6 checkout`, and the calls between two readings were final as `internet`.

**Cause.** The workload is named after the first address, so one lease ended at the last reading and another began at this one.

**Fix.** A line's lease begins where the last one ended, if that was of the same service and role in the last reading. A workload for each address was rejected, since the upgrade would have made this very gap.

**Cost.** None.

**Test.** `TestRewrittenLineKeepsItsAddressOnlyForTheSameService` in `agent/internal/ledger`.
