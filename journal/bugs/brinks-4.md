# brinks-4: a silent lease source blinded the judge

**Found by** a tester, as brinks-4.

**Showed.** Once a source was passed over, all three judges ran short of memory on 2 GiB, dropped their work, and began it again every 10 s. Nothing paged.

**Cause.** No window became final, so the judge kept a state for each. Packed states had already ended that: the script passed before this change, with 1.0 to 1.1 GiB on each node. But a longer silence still kept up to 92 inputs in a pass, and a judge that was short of memory still went round.

**Fix.** [Windows that wait are judged a few at a time, only the leader judges them, and it gives way once](../cost-of-the-judge.md#lateness). Followers now peak at under 600 MiB. With a silence of 10 minutes it paged in 23 s, and the leader peaked at 1.4 GiB, before whole passes were bounded too.

**Cost.** A leader that stays short of memory keeps it for up to 5 minutes, unless it is over its limit.

**Test.** `TestWhileNothingBecomesFinalTheHeadIsLeftFewWindowsToJudge` and `TestALeaderThatStaysShortOfMemoryDoesNotKeepStartingAgain` in `internal/outage/judge`. Both failed without it.
