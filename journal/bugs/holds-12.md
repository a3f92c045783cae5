# holds-12: a quick replacement of a cluster was not noticed, and the first probe closed the others' windows

**Found by** a tester, as holds-12.

**Showed.** The new cluster started seconds after the old one's end. About 40 flows of the second probe were late.

**Cause.** Only a run that had watched since 30 s before the cluster began was a sign of an earlier one, and the client moves `watching_since` up to its last acknowledgement.

**Fix.** A run that has sent a batch but not its first is a sign too, if it watched since any time before the cluster began, or lacks its first 8 batches. The pause ends when the first one comes.

**Cost.** A new cluster's first final window takes 5 minutes if such a run's first batches are lost. Probes that send only heartbeats give no such sign; see [backup-13](backup-13.md).

**Test.** `TestANewClusterPausesForTheFleetOfOneThatItReplaces` in `internal/ingest/flowlog`. Its overtaken starter never delivered its first batch, and so was this very case; now it does.
