# borders-1: one lease that ended in the future stopped the copy of its whole region

**Found by** a tester, as borders-1.

**Showed.** A term of an hour lay over a static line. The other region copied nothing more, and no window of the fleet became final. `leasemap regions` said "reached", and the warning blamed CPU.

**Cause.** A copy is made of verdicts, so the static line's next tenure begins when the term ends. Control refused a claim that begins beyond `future-limit`, and the follower sent the same page for ever.

**Fix.** Nothing that a page says is refused. From cluster version 9 on a copy's claims may begin at any time, and such a time does not count as the source's newest. An owner that fails `Claim.Check` here is copied as nobody.
Want of room can still hold a page back. So after 5 s of failures the follower puts their reason in the control log, and every node gives it in `leasemap regions` and as `copy_problem`. A round that only takes the copy over no longer counts as a recovery, which had made the log flap.

**Not chosen.** Leaving out the tenures that have yet to begin needs no new rule. But no record changes when a term ends, so no later page would bring them.

**Cost.** Both rules wait until the upgrade is finalized. Until then such a term still stops the copy, and only the log of control's leader says why.

**Tests.** `TestACopysClaimsMayBeginInTheFuture` in `internal/leases/control`; `TestAStuckCopySaysWhyOnceUntilAPageIsStored` and `TestAnOwnerThatWouldBeRefusedIsNobodyAndHoldsUpNoOther` in `internal/region`.
