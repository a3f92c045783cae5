# old-1: a restore did not wait for a source that began after the backup

**Found by** a reading of the journal, as old-1.

**Showed.** An agent that was started after the backup reached the restored cluster 2 s after the known source had listed. Its flows of the outage were final as unattributed.

**Cause.** Settling went ahead as soon as the sources in the backup had listed.

**Fix.** A restored cluster settles nothing in its first 30 s of uptime, nor in the pause of its closing, which lasts as long as the backup is old, up to `outage-pause`. A source that reaches it by then is awaited like any other. No wait covers every such source, since the cluster has no trace of it: one that may come later must be declared, and otherwise its flows are unattributed in windows that carry `restored`.

**Cost.** The first final window after a restore comes up to 30 s later, and raw flows are kept for up to 5 minutes more.

**Why the rest stays.** Until that source speaks, the cluster has had the same backup and requests as if it had never existed, and then it must settle. Holding back only the unattributed flows would not do: every fleet has some, and the source's addresses may have another's former lease. Waiting for an operator's word would cover it, but would stop every restore that follows 0.4.0's manual; a declared source does that for those who want it. When it does come, the windows get `lease_too_late` too.

**Test.** `TestRestoredClusterWaitsForASourceThatBeganAfterTheBackup` and `TestRestoredClusterSettlesNothingWhileItsClosingPauses` in `internal/leases/control`.

**Since 0.5.0** [senders can be announced](../announced-senders.md), and windows then wait for them. One that is neither heard nor announced remains a limit.
