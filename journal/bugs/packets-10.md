# packets-10: for 30 s after a probe started, refused calls to its machine gave `probe_blind`

**Found by** a tester, as packets-10.

**Showed.** A healthy fleet had the notice "that machine's probe has not said where it led".

**Cause.** A new probe holds its progress for 30 s if it has a caller with no probe, and so is quiet after 20 s. Failed calls did not wait for a quiet machine, since it may be down.

**Fix.** A call that was refused has had an answer, so it waits as a good one does. One with no answer still does not wait, and in those seconds still gives the notice.

**Cost.** If a machine's probe was killed, the calls that it refuses show up to a minute late, as its good ones do.

**Test.** `TestCallThatAQuietMachineRefusedWaitsForItsProbe` in `agent/internal/probe`.

**Still open.** That delay, which the scene `killed-callee` of `test/known/lanes/limits.py` shows. A probe that is only paused may yet say that the port was forwarded.
