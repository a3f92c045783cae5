# probe-5: through a probed gateway, refused calls counted twice, and some others not at all

**Found by** a tester, as probe-5.

**Showed.** Of 20 calls by a caller with no probe, refused ones were final as 40. None was final if the network dropped them after the gateway, or if the gateway masqueraded them and its probe was paused for 14 s.

**Cause.** The gateway's probe asked conntrack whether a call had left with its opener's address, and guessed when there was no entry. It also left an unanswered call to a probe that might never have seen it.

**Fix.** A SYN is copied once more, after the firewall and the NAT of sources, and the call keeps the socket that it left with. A failed call is left to the callee's probe only if the callee answered it. One with no answer is reported, with `probe_blind`: the gateway sees the same whether the network or the callee dropped it, and only in the second case does the callee's probe report it too.

**Cost.** One more copy of each SYN. An outsider's unanswered call through a gateway that does not masquerade may count twice, and always gives a notice.

**Test.** `TestGatewayLeavesOnlyTheCallsThatTheCalleeAnswered`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.
