# sniffs-1: once the probe had stopped, a saved firewall did not load

**Found by** a tester, as sniffs-1.

**Showed.** After a stop or a kill, Debian 12's `nft list ruleset` wrote a file with a syntax error, so the machine would boot with no firewall.

**Cause.** The probe's tables had the flag `persist`, which that nft prints as nothing.

**Fix.** [The tables have no flags](../saved-firewalls.md), and the probe replaces those of 0.6.0.

**Cost.** `nft flush ruleset` costs about a second of calls on every kernel, with `flows_lost`. The first start after 0.6.0 drops the packets that wait in an NFQUEUE.

**Test.** `TestASavedFirewallLoadsHoweverTheProbeHasEnded`, `TestProbeReplacesTablesThatOutlastTheirOwner` and `TestRulesComeBackAfterAFirewallReload` in `agent/internal/probe`.
