# deeds-17: a retirement gave a source's last seconds to a range

**Found by** a tester, as deeds-17.

**Showed.** An agent that had lost its directory was retired to free its name. Its pods' calls since its progress were final as `internet`'s, with no notice.

**Cause.** A source that was just heard gets no gap. Its scope stays reserved up to the order, but an agent reserves its pools by claims, which ended at its progress.

**Fix.** From cluster version 9 on, the ranges that it had claimed for nobody stay so up to the order. That time gets `leases_unwatched` if any range or line lies behind its scope.

**Tried.** Keeping every range off its whole scope. With no scope that takes all ranges, also from a source that comes straight back, and three tests of generated fleets lost known owners to it. So a tenant outside every pool still goes to a range, with that notice; see the known issues.

**Test.** `TestAnAgentsPoolsStayReservedUpToItsRetirement` in `internal/leases/control`.
