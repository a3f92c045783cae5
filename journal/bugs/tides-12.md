# tides-12: a retired program with plain leases lost its `unready`

**Found by** a tester, as tides-12.

**Showed.** It went on sending, was never asked to list, and answers lacked `no_ready_workloads`.

**Cause.** The client took only `until_released` for what a retirement takes back.

**Fix.** Words on readiness count too.

**Cost.** One listing after such a retirement.

**Test.** `TestAProgramListsAfterARetirementThatTookOnlyItsReadiness` in `internal/leases/control`.
