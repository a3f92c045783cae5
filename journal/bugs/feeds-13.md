# feeds-13: a pod that was deleted by force gave its last 2 s to a range

**Found by** a tester, as feeds-13.

**Showed.** Its last calls were final under a static `10.0.0.0/8`.

**Cause.** Its blanks ended at the snapshot, though a kubelet lets it run for 2 s.

**Fix.** They end 2 s after the deletion was seen, or with the first second of the next tenant.

**Then.** A pod that only a new list showed to be gone had blanks only up to that list. They now go on for 2 s after it.

**Cost.** Those seconds have no owner.

**Test.** `TestTimeThatGoesToNobodyIsKeptFromRanges` in `agent/internal/kube`. It had asserted no claim in those seconds. Also `TestPodThatANewListLacksKeepsItsLastSecondsFromRanges` in `agent/internal/ledger`.
