# tails-23: a new reader whose `--delay` was over `silence` lost its first lines

**Found by** a tester, as tails-23.

**Showed.** All 200 requests were late.

**Cause.** Progress began at the present, and so stood still for the delay.

**Fix.** It begins at the present less the delay. `watching_since` stays at the start, which the checkpoint keeps.

**Test.** `TestProgressAdvancesFromTheFirstStartOn` in `agent/internal/logs`.
