# twins-3: two sound nodes of a restored cluster refused each other after the upgrade

**Found by** a tester of the fix of [backup-1](backup-1.md), as twins-3. That fix caused it.

**Showed.** The third had restarted while one was away, and then died. Status said only "not answering", and no override helped.

**Cause.** Two nodes share only the boot of a third.

**Fix.** Status names the refusal in a running node too, and an override takes the operator's word that both disks are right. A store does not keep its own boots, so the refusal itself can't be avoided if 0.4.0 or earlier restored it. Later restores are [spared](shifts-4.md).

**Cost.** That case still waits for an override.

**Test.** `TestAnOverrideJoinsTwoDisksThatShareNoBoot` in `internal/cluster/replica`.
