# bounds-9: two logs of distinct calls were refused as repeats

**Found by** a tester, as bounds-9.

**Showed.** Two firewalls shared a steady stream of calls, and logged whole seconds and no source port. Neither log could be imported beside the other, and the message said that they would count twice.

**Cause.** Each had all four of the other's samples.

**Fix.** Two such files of one command are compared in full, over the time that they share. If each has some row more often than the other, neither is a stretch or an excerpt of the other, and both count. Otherwise, and across commands, nothing can tell. The refusal then says so, and `--distinct` lifts it. It does not lift one that a source port proves.

**Cost.** One more pass over both files, only when they look alike. Two differently filtered copies of one such log pass as distinct.

**Test.** `TestTwoLogsThatShareAStreamOfCallsBothCount`, `TestARepeatThatIsCertainIsRefusedThoughCalledDistinct`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
