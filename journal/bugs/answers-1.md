# answers-1: a late caller was missing with no warning

**Found by** a tester, as answers-1.

**Showed.** Late flows through a gateway, into a gateway that relays to the callee, or further out in a blast radius, gave no row and no `late_flows`.

**Cause.** Only late rows that ended at the callee were kept.

**Fix.** Late rows through the callee are listed. Those that stopped at a middlebox on the way, or that call into a blast radius, raise the warning.

**Cost.** Reading a middlebox's stops now reads its late rows too.

**Test.** `TestNoAnswerLacksALateCallerInSilence` in `test/e2e`, which fails without the fix. The shard's model test has the new lists.
