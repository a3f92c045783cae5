# The probe's tables have no flags

## The problem

Release 0.6.0 gave its tables the flags `owner` and `persist`, so that they outlasted both `nft flush ruleset` and the probe.
Debian 12's nft 1.0.6 does not know `persist`. Once the owner has gone it prints a bare `flags`, which is a syntax error, so nothing of a
saved ruleset loads and the machine boots with no firewall ([sniffs-1](bugs/sniffs-1.md)). While the probe ran, nft refused to load such a file again.
The test saved only while the probe ran, and loaded only where none did.

## The options

No choice of flags has all four of these. The kernel drops the packets in every NFQUEUE when a hook goes, and won't take either flag off a table.

| Flags | A save loads after a stop or a kill | It loads while the probe runs | Queued packets outlast the probe | No call is missed at a reload |
|---|---|---|---|---|
| `owner` and `persist`, as in 0.6.0 | No | No | Yes | Yes |
| The same, and delete the tables at a stop if there is no queue. Not built | Not after a kill, or beside a queue | No | Yes | Yes |
| `owner`, as in 0.5.1 | Yes | No | No ([probe-20](bugs/probe-20.md)) | Yes |
| **None** | Yes | Yes | Yes | No: about a second of them, with `flows_lost` |

The first three columns are harm to the machine, and the last is a gap that answers name. It is also what kernels before 6.9 have had all along.
Choosing by the machine's nft was not built, since a probe in a container can't see it.

## A copy of the rules

With no owner, a reload can put a saved copy in place of the probe's rules, or add one to them. That may be another release's, and its counters
don't match what the probe has read. So each rule that counts has user data of a type that nft ignores and does not save, and must be alone in its chain.
Otherwise the probe installs its rules again, with the same notice. A copy that is loaded where no probe runs goes idle within an hour, as a killed probe's rules do.

Beside a guest that sent TCP, UDP and DNS over IPv4 and IPv6, 150 of 150 saves loaded, the last with 9,615 lines. So did the JSON form, and saves after a kill and a stop. Only nft 1.0.6 was tried.

## What 0.6.0 left

The probe deletes a table that has `persist`, and makes it again. That drops the packets that wait in an NFQUEUE at that instant, once.
It can't mend a file that was saved before, or a machine where no probe runs again, so those are steps of the upgrade.

## Tests that changed

`TestRulesOutlastAFirewallReload` wanted no call missed at `nft flush ruleset`, and no table of the probe's after a boot. Both need `owner`.
`TestRulesComeBackAfterAFirewallReload` takes its place, and is **weaker** on the first: it wants a notice, and exact counts afterwards.
`TestASavedFirewallLoadsHoweverTheProbeHasEnded` is stricter on saved files.
