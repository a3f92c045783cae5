# relists-9: after a retirement, `List` never brought back `unready`

**Found by** a tester, as relists-9.

**Showed.** A retired source listed a service as unready again, and answers had no `no_ready_workloads`.

**Cause.** The client dated the statement at the retirement, which wins at that instant.

**Fix.** It dates it 1 ns later.

**Cost.** None measured. A statement from after the source's progress at the retirement comes back with the fix of [relists-6](relists-6.md).

**Test.** `TestReadinessIsListedAfterTheRetirementThatTookItBack` in `client`.
