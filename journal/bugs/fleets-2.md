# fleets-2: a probe's clean restart drops the balancer's notice

**Found by** a tester, as fleets-2.

**Showed.** 20 calls through a balancer ended there with no notice, when either probe restarted 8 s later.

**Cause.** Samples are asked about only after 14 s, and are kept in memory.

**Tried, and undone.** 318accef saved the samples in `--dir` after each answer and as the probe stopped, and the next run took them up. That caused [taps-1](taps-1.md), [taps-3](taps-3.md), [taps-6](taps-6.md) and [taps-8](taps-8.md), which were worse. It was reverted with its two tests, so this bug is open.

**Left to try.** Save only at a clean stop, with a time limit and a digest of the ranges, and give resumed samples room of their own.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
