# taps-8: one probe's hung disk holds finality for the cluster

**Found by** a tester, as taps-8.

**Showed.** With one disk frozen, no later window was final within 90 s of its end.

**Cause.** A regression from 318accef. Saving the samples had no time limit, and progress waits for the audit.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](fleets-2.md) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.
