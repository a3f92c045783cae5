# tally-4: during a partition, answers left out a new probe's callers with no warning

**Found by** a tester, as tally-4.

**Showed.** Status said that finality waited for probes beyond a partition. An answer about the same time had no edges and no warning.

**Cause.** The hold reached only the watermarks and status.

**Fix.** A log reports where the hold begins, and a range that reaches past that gets `sources_behind`.

**Cost.** The loss of a node's machine puts that warning on live answers for up to `outage-pause`. After that there is none, which is [history-3](history-3.md).

**Test.** `TestWhateverCouldHideACallerIsWarnedOf` in `internal/query`, and `TestTheHoldForAPartitionOutlastsTheRebuildingOfItsNode` in `internal/ingest/flowlog`.

**Since 0.5.1.** A tester showed that a firewall which rejects gave no warning at all. The majority then sees exactly what it sees of a killed node: no word, and refused connections. In one history a new probe is being turned away there, and in the other there is none. So answers, also about final windows, now warn while any node has been silent for over 15 s and under `outage-pause`, unless it was drained. No window is held, since that would cost 5 minutes of finality at each crash. The test is `TestAnswersWarnWhileANodeThatMayBeBehindAFirewallIsSilent` in `internal/ingest/flowlog`.

After `outage-pause` there is still no warning of a probe that nobody has announced, as there is none of one that reaches no node at all.

That is all that is left, and history-3's script shows it.
