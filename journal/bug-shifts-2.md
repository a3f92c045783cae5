# shifts-2: after a restore, a static line gets the calls of a lost tenant

**Found by** a tester, as shifts-2.

**Showed.** A job borrowed a line's address between the backup and the restore.

**Cause.** Only ranges are put in doubt, and [the addresses of known tenants](bug-tapes-4.md).

**Fix.** With that job and without it the restored cluster gets the same requests, so the answer claims neither. Another source's claim that yields `meanwhile` is put in doubt as a range is, for the [time that is lost](bug-shifts-1.md). The doubt ranks as the claim does, so a known tenant keeps the address.

**Failed attempt.** Doubting them for every source's lost time. One static agent with no directory then took the outage from every other file's lines, which `TestRestoreBesideAgentsDrawsNoFalseEdge` caught. A source whose claims all yield `meanwhile` has said that it hands out no addresses, so its lost time takes only ranges.

**Cost.** Static lines, external IPs and outside endpoints have no owner in a scheduler's lost time, also where no tenant was lost. For a sender of events that includes the outage, unless it replays. One record for each such claim and source.

**Left open.** A line of one static file that took another file's address, and came and went in the lost time.

**Test.** `TestASourceLosesOnlyTheTimeThatItHasForgotten` and the generated `TestNoNewClusterGivesATenantsTimeToWhatStoodBehindIt` in `internal/leases/control`.

**An independent verdict** on [old-1](bug-old-1.md)'s script, `known-b9-new-source.py`, which now fails: the script is wrong, and the product right. Its scheduler lists without saying that it replays, so a lost tenant may have held the line's address, and issue 54 gives such time to nobody. As written, the flow is unattributed with `restored`, even under `CONTROL=1`, where the agent is in the backup. A copy whose listing states the answer's `progress` as its `complete_before`, and then advances, gets the final edge from cart to checkout; if the agent never returns, the flow is unattributed. So old-1 is still fixed. `TestRestoredClusterWaitsForASourceThatBeganAfterTheBackup` holds that: it passes, and fails with `newcomerWait` at 0.
