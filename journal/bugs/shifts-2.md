# shifts-2: after a restore, a static line gets the calls of a lost tenant

**Found by** a tester, as shifts-2.

**Showed.** A job borrowed a line's address between the backup and the restore.

**Cause.** Only ranges are put in doubt, and [the addresses of known tenants](tapes-4.md).

**Fix.** With that job and without it the restored cluster gets the same requests, so the answer claims neither. Another source's claim that yields `meanwhile` is put in doubt as a range is, for the [time that is lost](shifts-1.md). The doubt ranks as the claim does, so a known tenant keeps the address.

**First attempt.** A source whose claims all yield `meanwhile` was taken to hand out no addresses, so that one static agent with no directory did not take the outage from every other file's lines. But a line of one file can take another file's address too. That exception is gone. An agent now states as `forgotten` only the time of what it has really dropped, so one whose file has not changed takes nothing from anybody.

**Cost.** Static lines, external IPs and outside endpoints have no owner in a scheduler's lost time, also where no tenant was lost. For a sender of events that includes the outage, unless it replays. One record for each such claim and source.

A static source that has lost its directory, or is retired unheard, takes the outage from the other files' lines. `TestRestoreBesideAgentsDrawsNoFalseEdge` had expected those lines to be named, which the data does not show. It now expects them only after the retirement, and `TestRestoreBesideAgentsThatKeepTheirDirectoriesLosesNoOwner` expects every line throughout.

**Test.** `TestNoClaimThatYieldsOwnsAnotherSourcesLostTime`, `TestASourceLosesOnlyTheTimeThatItHasForgotten` and the generated `TestNoNewClusterGivesATenantsTimeToWhatStoodBehindIt` in `internal/leases/control`.

**An independent verdict** on [old-1](old-1.md)'s script, `known-b9-new-source.py`, which now fails: the script is wrong, and the product right. Its scheduler lists without saying that it replays, so a lost tenant may have held the line's address, and issue 54 gives such time to nobody. As written, the flow is unattributed with `restored`, even under `CONTROL=1`, where the agent is in the backup. A copy whose listing states the answer's `progress` as its `complete_before`, and then advances, gets the final edge from cart to checkout; if the agent never returns, the flow is unattributed. So old-1 is still fixed. `TestRestoredClusterWaitsForASourceThatBeganAfterTheBackup` holds that: it passes, and fails with `newcomerWait` at 0.
