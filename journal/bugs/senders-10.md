# senders-10: setting `--local` brought back pods that had ended

**Found by** a tester, as senders-10.

**Showed.** A dead pod held its address in the new network for good.

**Cause.** Its release was on record as sent, but to the old network.

**Fix.** After a change of settings, all recorded events from the withdrawal on are sent again.

**Cost.** About one more event for each address, once.

**Test.** `TestNewNetworkGetsTheEndsOfRecentLeases` in `agent/internal/ledger`, which the code without the fix does not pass.
