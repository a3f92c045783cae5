# packets-9: two masquerading gateways side by side marked windows as lost and doubled

**Found by** a tester, as packets-9.

**Showed.** The counts were exact, with `flows_lost` and `probe_blind`.

**Cause.** Each stated the caller as passing through, though no later router can see a masqueraded call as that caller's.

**Fix.** Only a call that goes on with its opener's address is stated. Gateways side by side that do not masquerade still give the notice.

**Cost.** A conntrack lookup for each such UDP flow.

**Test.** `TestRouterStatesOnlyTheCallersThatItDoesNotMasquerade` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.
