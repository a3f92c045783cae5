# tails-18: two ways of having no trace events gave no notice

**Found by** a tester, as tails-18.

**Showed.** A final window had 0 of 250 calls, and no warning.

**Cause.** `hubble-monitor-events` was not read, and the notice ended with the setting, though Cilium reads that only as it starts.

**Fix.** The filter is read. A node that started while a setting hid events keeps the notice until it restarts. Keeping it on every node that was listed meanwhile was rejected: a setting that was undone before any restart, or a restart just after it was undone, would leave a notice for good.

**Left.** A setting that was undone while no follower ran can't be known.

**Test.** `TestANodeKeepsTheSettingsWithWhichItStarted` in `agent/internal/hubble`.
