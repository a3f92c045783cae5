# oars-1: a probe's stop takes 7 s beside masqueraded datagrams

**Found by** a tester, as oars-1.

**Showed.** It had taken 1.3 s. None of 20 calls that came 2 to 4 s after SIGTERM was counted. Their windows had notices.

**Cause.** For [sheafs-4](sheafs-4.md), a probe that stops waits to hear whether its last datagrams were dropped, and counts nothing meanwhile.

**Fix.** None. There was no time for an attempt. The wait stays, since the bug before it had no notice.

**Cost.** None.

**Test.** `test/known/lanes/slow-stop.py` is expected to fail.
