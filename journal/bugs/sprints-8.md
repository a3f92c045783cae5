# sprints-8: a page resolved when its victim gave up beside an expected failure

**Found by** a tester, as sprints-8.

**Showed.** web stopped its real calls, and its ports fell to the one that was expected.

**Cause.** A victim kept its weight, and had only its latest stretch's ports.

**Fix.** While it has no good call, it keeps the ports that have not answered.

**Cost.** By reading, a victim that is also served at a third port still loses the page. Keeping its ports would keep every deploy's rejections for good.

**Test.** `TestAVictimThatGivesUpKeepsThePortAtWhichItFailed` in `internal/outage`.
