# wharfs-13: a restarted probe hid a possible caller in the window that it had missed

**Found by** a tester, as wharfs-13.

**Showed.** The callee's probe had witnessed ten calls, and their window listed no caller. It had a notice.

**Cause.** A call in a window's first second gave a translated witness in the window before, which dropped those of the missed calls.

**Fix.** That witness is sent only if the run has watched the whole of that window.

**Cost.** A masquerading machine can be a needless possible caller in its probe's first window, if the other probe dates a call earlier.

**Test.** `TestRestartedProbeTranslatesNothingIntoTheWindowThatItMissed`.
