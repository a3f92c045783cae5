# taps-1: saved samples fill the table, and a balancer's calls get no notice

**Found by** a tester, as taps-1.

**Showed.** 35 s after the restart of a probe with 55 busy sockets in `--unprobed`, 20 calls through a balancer had no notice.

**Cause.** A regression from 318accef. Resumed samples were kept for 70 s, and new ones were dropped at 512.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](fleets-2.md) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.
