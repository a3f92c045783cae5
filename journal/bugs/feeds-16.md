# feeds-16: a new mirror of a static pod put `lease_too_late` on the pod's whole life

**Found by** a tester, as feeds-16.

**Showed.** The mirror was deleted and made again. No owner changed, and every window since the pod's start got the notice.

**Cause.** The mirror has a new UID and the old `startedAt`, from which it was acquired.

**Fix.** A pod with the name, node, owner and start of the address's last tenant begins at the stated progress, or at that one's end if it is earlier.

**Cost.** A mirror that stays away for longer than `--delay` still gets the notice.

**Test.** `TestNewRecordOfARunningContainerIsNotLate` in `agent/internal/ledger`.
