# tally-10: a sender that was retired while passed over never got its leases back

**Found by** a tester, as tally-10 and deeds-2.

**Showed.** After its return and its listing, its calls were final as unattributed, or as those of a range.

**Cause.** The retirement ended plain leases, but set `retired_plain` only for a stale source.

**Fix.** [A sender is told whenever a plain lease ends](../retirement.md).

**Test.** `TestAProgramBringsBackThePlainLeasesThatItsRetirementEnded` in `internal/leases/control`.
