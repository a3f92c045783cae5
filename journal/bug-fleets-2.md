# fleets-2: a probe's clean restart drops the balancer's notice

**Found by** a tester, as fleets-2.

**Showed.** 20 calls through a balancer ended there with no notice, when either probe restarted 8 s later.

**Cause.** Samples are asked about only after 14 s, and are kept in memory.

**Fix.** The samples are saved in `--dir` after each answer, before progress passes their calls, and as the probe stops. The next run states them and asks about them. A run's last query asks about even the newest.

**Not fixed.** A caller's probe states a sample for about 70 s. If the callee's is away for longer, its last 10 s of calls can go unchecked. So can those of a caller's probe that is killed before its next query. Both are cases of probe-8.

**Cost.** With `--unprobed`, a synced file of up to 2 MB for each query, at 61 bytes for each sample. Not measured.

**Test.** `TestCallThroughABalancerIsNoticedThoughAProbeRestarts` and `TestLastQueryAsksAboutTheNewestHandshakes` in `agent/internal/probe`.
