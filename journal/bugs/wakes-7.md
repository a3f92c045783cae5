# wakes-7: a term that began after its source's progress never came back from a retirement

**Found by** a tester, as wakes-7. In release 0.6.0 a lone source kept such a lease.

**Showed.** The program returned and listed, and its newest lease stayed unattributed.

**Cause.** A term's release is put 1 ns after its start. `promiseStands` looked for one only at the start, so the renewal was taken for needless and made a repeat.

**Fix.** From cluster version 9 on, it looks at both times.

**Test.** `TestATermThatBeganAfterItsSourcesProgressComesBackFromEachRetirement` in `internal/leases/control`.
