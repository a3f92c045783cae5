# senders-4: taking back a change of `--cluster` lost 95 s

**Found by** a tester, as senders-4.

**Showed.** Every pod's calls of that time were final as unattributed.

**Cause.** The old name ended before the new one, which had ended earlier, held settling again.

**Fix.** The new name states its progress first.

**Cost.** One request.

**Test.** `TestNewNameStatesProgressBeforeTheOldOneEnds` in `agent/internal/ledger`, which the code without the fix does not pass.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
