# taps-6: the load balancer notice outlasts the manual's remedy

**Found by** a tester, as taps-6.

**Showed.** After the balancer had a probe and had left `--unprobed`, a busy connection still gave `probe_blind`.

**Cause.** A regression from 318accef. A run took up the saved connections whatever its ranges were.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](fleets-2.md) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.
