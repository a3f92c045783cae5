# Bugs in the probe

## agents-5: a UDP server's own calls were dropped, and their replies drawn as calls to it

**Found by** a tester, as agents-5.

**Showed.** A relay that called from the socket that it listened on was final as the callee of its upstream.

**Cause.** Once a socket had been called, all that it sent was taken for a reply, and all that it got for a call.

**Fix.** The probe remembers exchanges: a client's socket on an ephemeral port, and the address that it called. Those say nothing of the server's other peers.

**Cost.** Between two fixed ports only conntrack decides. If it loses its entry, the end that sends next is the caller.

**Test.** `TestSocketThatServesOnePeerMayCallAnother`.

**Still open.** `test/known/agents/agents-5-entry-lost-between-fixed-ports.py` shows a late reply drawn as a call. Its packets are those of two peers that call each other in turn, as in gossip. Remembering the first direction would hide such peers' calls, and a notice for each turn would mark all their windows. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## agents-6: a machine's own calls went to the container that got the port next

**Found by** a tester, as agents-6.

**Showed.** 10 calls that a machine answered were final on a container that got the port a second later.

**Cause.** A call took any forward that began within 2 s of it.

**Fix.** A forward takes only the calls whose marks it has. The machine also keeps the times of a socket's direct calls, and states them with its first forward, so they need no notice.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestCallsBeforeAPortIsPublishedStayOnTheMachine` in `agent/internal/probe`.

## agents-7: calls between machines over a tap VPN counted twice

**Found by** a tester, as agents-7.

**Showed.** 20 calls between two probed machines were final as 40, with no notice.

**Cause.** Every tap was taken to lead to guests, so each probe reported the other machine's calls as its own.

**Fix.** A tap leads to guests only if it has the `vnet_hdr` flag, which hypervisors set to pass offloads. That is a default, and both mistakes give a notice. If a VPN sets the flag, the check of [old-15](probe.md#old-15-a-nested-probe-or-a-second-router-counted-a-call-twice-and-other-zones-were-not-read-with-no-notice) finds the other probe. If a hypervisor does not, the calls are left to a probe that the audit does not find.

**Cost.** The guests of a hypervisor that does not set the flag must be listed in `--unprobed`.

**Test.** `TestOnlyAHypervisorsTapLeadsToGuests`.

## agents-8: a published port's calls all went to one backend

**Found by** a tester, as agents-8.

**Showed.** 20 calls each to `stable` and `canary` through one port were final as 40 to `stable`, with no notice.

**Cause.** The port's machine stated one change of backend a second, and a call took the backend nearest in time.

**Fix.** It states a mark for each call, and the caller's probe finds its own. The script gives 20 and 20.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestEachCallOfOneSecondGoesToItsOwnBackend` in `agent/internal/probe`.

## agents-9: a UDP server that answered from a fresh port was drawn as the caller

**Found by** a tester, as agents-9.

**Showed.** Beside the true edge there was a final one from the server to its client.

**Cause.** Such an answer makes a conntrack entry of its own, between two ephemeral ports.

**Fix.** What an address sends to a client's socket that has called it is a reply, from whichever port. See [agents-5](probe.md#agents-5-a-udp-servers-own-calls-were-dropped-and-their-replies-drawn-as-calls-to-it).

**Cost.** For 10 to 20 minutes, a real call to that very socket from that address is taken for a reply too. Their packets are alike.

**Test.** `TestReplyFromAnotherPortIsNoCall`.

**Still open.** `test/known/agents/agents-9-call-taken-for-reply.py` shows a real call taken for a reply. A shorter memory would only trade that for slow replies drawn backwards, and a notice would mark every TFTP transfer. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## agents-10: a first call with no NAT took 6 to 10 s to show

**Found by** a tester, as agents-10.

**Showed.** A first call to a port of another machine's container showed after 5.8 to 9.7 s.

**Cause.** The probe paused 3 to 6 s before it asked, and then wanted a reading of the machines from 4 s after the call.

**Fix.** It asks within a second, or at the node's next reading if it has just asked. An address that is no machine's own frees a pod's call at once, and is checked afterwards. The script's calls took 1.1, 2.4 and 2.9 s. Asking nothing would misdraw the first calls to every new NodePort, since a probe can't tell a machine's address from a pod's.

The first call to a machine's own process still waits for that machine's progress. Only it knows that the port is not forwarded. Three such calls took 6.8 to 10 s; `go run ./test/known agents-10` shows it.

**Failed attempt.** The callee's probe stated the mark of each caller's first call to a socket that it does not forward, and both probes queried at once. Nine calls took 2.4 to 4.5 s. It was not kept. A server with new callers would store its description every second, its port number would count as published in the whole fleet, and its marks would crowd out those of forwarded calls, which then lose their backends. A caller whose probe had restarted would still wait, as the callee can't know of that.

**Cost.** Calls to a machine in its probe's first seconds may end at the machine, with a notice. In a fleet of over 2,500 probes a query waits up to 20 s.

**Test.** `TestFirstCallToAPodWaitsForOnePromptQuery` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## feeds-4: The probe misses the last calls of the last container on a bridge

- **Found by:** a tester (feeds-4).
- **Cause, by the tester's reading:** The call is judged when the bridge has no ports, and is left to another probe.
- **Fix:** A bridge with no ports and no gateway stays what it was at the last reading. One that has never had a port is not foreign.
- **Cost:** None.
- **Test:** `TestLastContainerOnABridgeKeepsItsLastCalls` and `TestBridgeThatLosesItsCardStaysForeign` in `agent/internal/probe`.

## feeds-5: The probe misses outside UDP calls routed to a guest whose bridge has a NIC or a VXLAN port

- **Found by:** a tester (feeds-5).
- **Cause, by the tester's reading:** `datagrams.pass` takes the bridge, which is foreign, for the callee's link.
- **Fix:** For an outsider's call that was routed to a foreign bridge, the probe finds the callee's hardware address in the neighbour table, and its port in the bridge's. If it can't, and has itself stated the callee, it gives a notice. Otherwise the audit checks the call, as before.
- **Cost:** A host with such calls reads both tables once a second, or up to ten times while a new callee is unknown.
- **Test:** `TestOutsidersDatagramsThatAreRoutedToABridgeWithACardGoByTheirPort` in `agent/internal/probe`.

## feeds-6: A default route through one container hides the containers on its bridge from the probe

- **Found by:** a tester (feeds-6).
- **Cause, by the tester's reading:** `addRoute` sets `uplink` for routes of every table, and for a bare veth.
- **Fix:** A default route in another table counts as a route to some range, as in [probe-13](probe.md#probe-13-a-route-through-one-container-hid-the-calls-of-all-on-its-bridge), if the main table has a default route. Where a gateway still makes a link foreign, and the probe has stated that link's range as its guests', the calls that it leaves get `probe_blind`. The audit gives the notice once that statement lapses.
- **Not fixed:** The calls are still missing, with a notice, behind a bare veth that has a gateway, or a bridge that has the main default route. A machine that is itself a container has just those links and routes for its way out.
- **Cost:** A machine whose second card is a veth in a bridge, with only a policy route, takes its neighbours there for guests. Their calls then count twice, with a notice if they have probes.
- **Test:** `TestPolicyRouteThroughOneContainerHidesNoOthersCalls` and `TestGuestThatBecomesAGatewayIsNotLeftInSilence` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## fleet-test-1: on a busy machine the fleet's test lost the conntrack entry that it relies on

**Found by** a test.

**Showed.** `TestMapEqualsWhatTheFleetDid` failed in two runs at a load of over 120 on 32 cores. The counts were exact, but three or four windows had `flows_lost`.

**Cause.** The test opens a UDP stream before the probes start, and later has the server speak first. If over 30 s lie between, the stream's conntrack entries are gone. The probe then can't tell which end is the client, and rightly says so. A pause of 31 s, planted there, gave the same failure in both modes.

**Fix.** Those two entries get a life of 300 s, and all others keep the kernel's. With the planted pause the test then passes. No assertion has changed.

**Cost.** None.

**Test.** That test.

## fleets-1: a guest that only served moved to a machine with no probe, and its calls vanished

**Found by** a tester, as fleets-1.

**Showed.** A final window had no edge and no notice.

**Cause.** The fix of lists-9 had a probe state any guest that another probed machine called. It then vouched for that address for 200 s, wherever it was.

**Fix.** That fix is undone, since lists-9 costs only a needless notice or a delay.

**Cost.** lists-9 is open again for every pod that makes no calls.

**Test.** `TestWhoReportsACall` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with lists-9.

## fleets-2: a probe's clean restart drops the balancer's notice

**Found by** a tester, as fleets-2.

**Showed.** 20 calls through a balancer ended there with no notice, when either probe restarted 8 s later.

**Cause.** Samples are asked about only after 14 s, and are kept in memory.

**Tried, and undone.** 318accef saved the samples in `--dir` after each answer and as the probe stopped, and the next run took them up. That caused [taps-1](probe.md#taps-1-saved-samples-fill-the-table-and-a-balancers-calls-get-no-notice), [taps-3](probe.md#taps-3-a-disk-stall-stops-the-audit-and-calls-to-published-ports-end-at-the-machine), [taps-6](probe.md#taps-6-the-load-balancer-notice-outlasts-the-manuals-remedy) and [taps-8](probe.md#taps-8-one-probes-hung-disk-holds-finality-for-the-cluster), which were worse. It was reverted with its two tests, so this bug is open.

**Left to try.** Save only at a clean stop, with a time limit and a digest of the ranges, and give resumed samples room of their own.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## fleets-3: after a router died, its standby marked every window as lost and doubled

**Found by** a tester, as fleets-3.

**Showed.** The counts were single, and the notices lasted. The fix of packets-11 caused it.

**Cause.** A quiet probe kept all its claims, those on callers that pass through it too.

**Fix.** It keeps only those on its own addresses.

**Cost.** If one of two routers in a row has a paused probe, calls can count twice with no notice, as before that fix.

**Test.** `TestCallsThatASecondProbeReportsAreNoticed` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). Routers choose by one rule on the addresses, and state no callers, which replaces this fix and what it left.

## fleets-4: the wait for a late probe spreads one missed call's notices over every window of the wait

**Found by** a tester, as fleets-4.

**Showed.** Three calls in one window, from a machine with no probe, marked all 9 windows that leases had held. Before the fix of old-11 it was the first 4.

**Cause.** By reading, the loss and the blindness cover the whole jump of progress when the wait ends.

**Fix.** If an address's calls ended over 30 s before such a wait does, the probe sends only their own time, and holds its progress until the cluster has stored that. It names the address once its progress has caught up.

**Cost.** Those calls' windows have `flows_lost` alone, as do those of [old-11](probe.md#old-11-a-probe-that-is-over-30-s-late-gives-others-a-needless-notice-partly-fixed), which stays open. `probe_blind` is on the one or two windows in which the address is named.

**Not fixed.** A probe that is stopped during the wait: see [taps-7](probe.md#taps-7-fleets-4-remains-with-over-256-callers-or-if-the-probe-is-stopped-during-the-wait).

**Test.** `TestCallThatWasMissedBeforeAWaitMarksOnlyItsOwnTime` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.

## frames-1: outside calls that hung on a bridged container vanished if it was removed within 3 s

**Found by** a tester, as frames-1.

**Showed.** Ten failed calls were missing, with no notice if the address was reused. The fix of packets-6 caused it.

**Cause.** The bridge's table was read only as a call was concluded, and the entry had gone with the port.

**Fix.** It is also read as an outsider's call begins, at most once a second.

**Cost.** A guest that its bridge has known for under a second when the call begins can still be missed.

**Test.** `TestCallThatHangsOnABridgedGuestCountsThoughThatIsRemoved` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). A call that may be a stray is now witnessed, so its source is a possible caller.

## frames-2: a guest's last calls vanished when its hardware address moved to another host

**Found by** a tester, as frames-2.

**Showed.** Ten failed calls were missing, with no notice. The fix of packets-6 caused it.

**Cause.** A call was judged by where its callee was 1 to 3 s later.

**Fix.** A call from before the reading that first showed the move gets a notice, since it may have come before the move or after it.

**Cost.** Those calls are still missing.

**Test.** `TestLastCallsOfAGuestThatMovesAwayAreNoticed` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). A call that may be a stray is now witnessed, so its source is a possible caller.

## frames-3: a new bridged guest's first answered calls were dropped

**Found by** a tester, as frames-3.

**Showed.** 24 of 44 were final with 1,000 routes, and 4 with 50,000. The fix of packets-6 caused it.

**Cause.** A call whose callee was not found in the bridge's table was taken for a flooded one, even if it had been answered.

**Fix.** An answered call is never a stray: a switch has learnt where its opener is, and floods no answer.

**Cost.** Calls with no answer, and UDP other than DNS, are still left to the callee's probe or get a notice.

**Test.** `TestAnsweredCallsCountThoughTheBridgeDoesNotLearn` in `agent/internal/probe`.

## frames-4: flooded frames made a host state the callee as its guest

**Found by** a tester, as frames-4.

**Showed.** An unprobed machine's calls were missing with no notice, and an outsider's 20 datagrams were final as 60.

**Cause.** The fix of lists-9 had a probe state any guest that another probed machine called. It then vouched for that address for 200 s, wherever it was.

**Fix.** That fix is undone, since lists-9 costs only a needless notice or a delay.

**Cost.** lists-9 is open again for every pod that makes no calls.

**Test.** `TestWhoReportsACall` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with lists-9.

## frames-5: The probe fails a running UDP stream's sample that an NFQUEUE holds for 1 to 3 s

- **Found by:** a tester (frames-5).
- **Cause, by the tester's reading:** An earlier datagram of the stream takes the second gate's one copy, so the sample is never seen passing.
- **Fix:** While a program has a queue, a sample is lost, with a notice, if another datagram of its exchange took that copy. The sample may have passed just behind it, or been dropped.
- **Cost:** On a machine with a queue, a stream's last failed sample is lost too if the firewall opens within 3 s of it.
- **Test:** `TestSampleBehindAnotherInAQueueIsNotGuessedToFail` in `agent/internal/probe`.

## frames-6: a bridge that does not learn lost all outside calls to its guests

**Found by** a tester, as frames-6.

**Showed.** 20 answered calls gave no edge. The fix of packets-6 caused it.

**Cause.** A call whose callee was not found in the bridge's table was taken for a flooded one, even if it had been answered.

**Fix.** An answered call is never a stray: a switch has learnt where its opener is, and floods no answer.

**Cost.** Calls with no answer, and UDP other than DNS, are still left to the callee's probe or get a notice.

**Test.** `TestAnsweredCallsCountThoughTheBridgeDoesNotLearn` in `agent/internal/probe`.

## frames-7: The probe loses, with a notice, a DNS query to a Service that is answered on its second try

- **Found by:** a tester (frames-7).
- **Cause, by the tester's reading:** `arrive` ignores the resent copy, so `same` does not know its fingerprint.
- **Fix:** A query that has not been seen passing is also known by the fingerprint of its latest copy.
- **Cost:** None.
- **Test:** `TestQueryToAServiceMayPassOnAnyTry` in `agent/internal/probe`.

## frames-8: flooded frames double the calls to a guest that has moved away

**Found by** a tester, as frames-8.

**Showed.** 20 datagrams were final as 40, from 5 to 10 minutes after the move.

**Cause.** A station is remembered for 10 minutes, so that calls to a guest that has gone still count as failed.

**Fix.** The old host's bridge learns of the move from the guest's first broadcast, and knows it for 5 minutes, but the probe read its table only as calls came. Once it has read that table, it now does so every 5 s. If a station's port has been gone for a minute and nothing has shown where it went, its calls get `probe_blind`.

**Not fixed.** The old host can't tell a guest that moved without a broadcast from one that is gone. Those calls still count there, with that notice.

**Cost.** One reading of the bridges' tables each 5 s, on a host that has had an outsider's bridged call.

**Test.** `TestGuestThatHasMovedAwayIsNotCalledHereOnceTheBridgeForgetsIt` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## frames-9: flooded frames still count where guests are behind a second bridge

**Found by** a tester, as frames-9.

**Showed.** Five good calls were final as 15, with 10 failed.

**Cause.** A frame is checked only if it left by a port of the bridge that it came in by.

**Fix.** A frame is checked if it left by a port of any bridge. The first bridge's table decides, as before.

**Cost.** None.

**Test.** `TestFrameThatIsFloodedThroughASecondBridgeIsNoCall` in `agent/internal/probe`.

## frames-10: In a conntrack zone, the probe fails a UDP stream once its Service's backend has changed

- **Found by:** a tester (frames-10).
- **Cause, by the tester's reading:** The gates are out of step, `crossed` finds no entry, and `hasLostItsEntry` is true only once.
- **Fix:** When an exchange is again copied only after NAT, the probe looks for its entry. If there is none, samples of that socket that have no entry either and were not seen passing are lost, with a notice, until nothing has crossed for a sweep.
- **Not fixed:** By reading, a zoned stream that was failing and gets a backend in the middle of a sweep has one more failed flow.
- **Cost:** Such a stream has no flows, and has `flows_lost`, for as long as its gates are out of step. One more lookup for each sweep of any stream that is out of step.
- **Test:** `TestStreamInAnotherZoneFailsOnlyOnceNothingCrosses` in `agent/internal/probe`.

## lists-8: a port that is a machine's own for TCP and published for UDP draws most UDP calls at the machine

**Found by** a tester, as lists-8.

**Showed.** Of 240 UDP calls the container got about 100, with false notices.

**Cause.** What a probe had learned of a socket was not kept by protocol, so each protocol undid the other's.

**Fix.** It is kept by protocol.

**Cost.** None.

**Test.** `TestAPortMayBeTheMachinesOwnForTCPAndPublishedForUDP`.

## lists-9: a pod that gets a removed machine's address is taken for that machine

**Found by** a tester, as lists-9.

**Showed.** Calls to it had `probe_blind`, or took a minute to show.

**Cause.** An address stayed with a stopped or silent probe until another machine had it as its own.

**Fix.** A running probe's guests take it too. Such calls are checked afterwards, in case the probe speaks again. A probe states a guest's range only once that guest has made a call.

**Not fixed** for a pod that makes no calls. Stating a guest that had answered another machine's call cured that where the route leads straight to the pod's link. It also hid calls with no notice ([fleets-1](probe.md#fleets-1-a-guest-that-only-served-moved-to-a-machine-with-no-probe-and-its-calls-vanished), [frames-4](probe.md#frames-4-flooded-frames-made-a-host-state-the-callee-as-its-guest)), so it was undone. Behind a route whose gateway is a container, as in the script, the machine sees just what a router in front of the old machine would.

**Cost.** A guest whose own probe has stopped counts as having none.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## lists-10: with one address on two machines, the wrong machine's word is taken

**Found by** a tester, as lists-10.

**Showed.** Calls that a machine forwarded while its probe was paused were final at the dialled address, with no notice.

**Cause.** The cluster answered for the owner that had come furthest.

**Fix.** It answers for every owner. A silent one is left out only if another began after it fell silent, as a replaced machine's successor does. So a machine that joins an anycast address during another's pause still hides it; nothing tells that from a replacement.

**Cost.** A first call to such an address waits for the slowest of its machines.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard`.

## lists-11: a call to a node port on 127.0.0.1 is unattributed if the pod is local

**Found by** a tester, as lists-11.

**Showed.** It came from the bridge's address, which has no lease.

**Cause.** The caller was given the address on the way to the callee.

**Fix.** For a guest it is given that of the default route, if there is one.

**Cost.** One more route lookup for each such call.

**Test.** `TestQueryToLoopbackIsFromTheMachinesMainAddressAndCanFail`.

## lists-12: unanswered DNS queries to a port published on 127.0.0.1 count as good

**Found by** a tester, as lists-12.

**Showed.** 0 of 20 were failed.

**Cause.** Answers were copied only after NAT had put them back on loopback, where they matched no query, so such queries were taken for plain datagrams.

**Fix.** An answer to loopback is also copied before that. A query that NAT sends to a port other than 53 is still a plain datagram, since the probe copies nothing that stays on loopback.

**Cost.** One more rule.

**Test.** `TestQueryToLoopbackIsFromTheMachinesMainAddressAndCanFail`.

## nflog-1: a probe that opens just after another has closed can be refused its NFLOG group

**Found by** a test.

**Showed.** `operation not permitted`, once, in `TestPacketsWaitOnInAQueueWhileProbesComeAndGo`.

**Cause.** Probably a child process of another test, which keeps every socket until it execs. A kept socket gives the same error.

**Fix.** Closing unbinds the group.

**Cost.** None.

**Test.** `TestAClosedProbeFreesItsGroupThoughItsSocketLivesOn`.

## nodeport-test-1: the test of node ports hung when the kernel refused one call

**Found by** a test, in CI.

**Showed.** `TestNodePortIsExactWhileAddressesChangeHands/nftables` ran until the package's limit of 8 minutes, in a run of CI on 7dcf193. The namespaces that it left show 1,344 calls, of which the pods took 1,343 and the node refused one, just as kube-proxy replaced its rules.

**Cause.** The test was wrong twice. It took every call for a good one, but a SYN that is in a chain while the kernel replaces it can miss both the old rules and the new. With no probe and no leasemap, a chain like kube-proxy's that was replaced in a loop for 25 s refused 5 of about 220,000 calls, and left alone it refused none. And the caller's goroutine ended on the error while it held a lock, so the failure became a hang.

**Fix.** A refused call is expected in the map as one failed call to the node, so the comparison is still exact. More refusals than changes of the rules fail the test, as does any other error. With 9 refusals planted in each mode, the map had exactly those. `.ci/run` now ends by naming the tests that failed or hung.

**Cost.** None.

**Test.** That test.

## old-11: a probe that is over 30 s late gives others a needless notice (partly fixed)

**Found by** `BenchmarkFleet` on an overloaded machine, as old-11.

**Showed.** A dozen probes stated their ranges over 30 s after the rest, and most of the fleet said `probe_blind`.

**Cause.** Until a probe first speaks, the cluster knows the same of its machine as of one that has none. The others wait 30 s, and a notice is never taken back.

**When it is needless.** If the late probe was not yet watching, its calls are missing. If it was, they are missing from every window that has closed, which may be any that is 30 s old. The notice is needless only if something else, such as late leases, kept the windows open until the probe was heard.

**Fix.** An answer about an address with no probe says from when windows still wait for leases. In its first 2 minutes, or those after an outage, a probe of a fleet of up to 2,500 leaves such calls unjudged. Its progress waits at them, so no window can close meanwhile. The Kubernetes source keeps windows open for 95 s. A probe that waits so states its forwards' time outright, or calls to its machine would give up on it.

**Failed attempt.** It first waited in a cluster with no lease source too, and `TestProbesStartTogetherAndLoseControlsLeader` lacked its stranger's notice.

**Not fixed.** A larger fleet, or a probe that is later than the leases.

**Cost.** In those 2 minutes, a caller that really has no probe is named only when leases pass its call, and until then answers say that the callee's probe is behind. Those windows are final up to 13 s later.

**Test.** `TestAuditWaitsForALateProbeWhileLeasesKeepItsWindowsOpen` and `TestAnswerAboutAnAddressWithNoProbeSaysWhichWindowsWaitForLeases`.

**Designs that were rejected** for a large fleet.

| Design | Why not |
|---|---|
| Wait longer, or for as long as probes keep arriving | A large fleet's progress does not wait for the audit. Windows would close without the late probe, which would then vouch for that time, and a true notice would be lost. Answers would also be silent for longer about a machine that has no probe |
| Wait until the window is about to close | It already asks only that often |
| Store each doubted address, and decide as the window closes | This would be right. It needs new state in the flow logs and in control, and `probe_blind` as a warning that leaves no notice |

**Changed.** The notice no longer says only that the other probe was not running: it may have yet to reach the cluster.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## old-15: a nested probe or a second router counted a call twice, and other zones were not read, with no notice

**Found by** a reading of the manual, as old-15.

**Showed.** The manual listed these as limits. A guest with a probe of its own had each call reported twice, and so had two machines with no probe and two probed routers between them. A gateway that masqueraded a datagram in another conntrack zone left it to the callee's probe, which left it to the gateway's.

**Cause.** The audit checked only what rested on `--probed`. A missing conntrack entry was taken to mean no masquerade.

**Fix.** A probe lists the guests whose calls it reported, and the openers of the calls that only passed through. A router also states up to 256 such openers. The cluster answers with those that another probe has as its own address, or has stated so, and their windows get `flows_lost` and `probe_blind`. A missing entry gives `probe_blind`. Handshakes need no entry since [probe-5](probe.md#probe-5-through-a-probed-gateway-refused-calls-counted-twice-and-some-others-not-at-all), and a busy connection with none already counted as lost.

The counts stay double. Leaving a guest's calls to the probe that has its address was rejected: two machines may have the same masqueraded range, and the one whose guest has no probe would then hide its calls. Two routers can't tell whether they saw the same call without stating every call, so two that are side by side and share a caller get the notice too.

**Failed attempt.** At first progress did not wait for this check. The fleet's test then found a final window whose notice had yet to come. That was the one failure of `TestGuestThatRunsAProbeOfItsOwnIsNamed`.

**Not fixed.** Two short spells still go unchecked. Each needs a probe that is gone before its next query. If a caller's probe stops for good, and the callee's does before the nodes have read that, the calls between are missing with no notice. A probe that waited for a newer reading as it stopped gave the notice, but took 5.5 s to stop in place of 1.3. It watches nothing meanwhile, so every restart would lose 4 s more of calls, and that was not kept. `go run ./test/known old-15` shows this spell and the doubled calls.

**Cost.** The query has a third list, of about 2 bytes for each guest, and a range has one more flag. Nodes of 0.4.0 refuse such a query. A node indexes the machines' own addresses once in each round. In a fleet of up to 2,500 probes, one whose guests make calls states progress up to 13 s later.

**Test.** `TestGuestThatRunsAProbeOfItsOwnIsNamed`, `TestCallsThatASecondProbeReportsAreNoticed` and `TestDatagramInAnotherZoneIsNotLeftInSilence`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## overtaken-query: a DNS query was lost if the answer to an earlier one with its id overtook it

**Found by** a run of the probe's tests.

**Showed.** `TestQueryWithNoAnswerFails` failed once on a busy machine: `a busy socket gave map[10.0.0.7 -> 10.0.0.8:53:2825] and 1 lost`. Its socket sends one id each millisecond.

**Cause.** By reading, since that run left no packets: an answer that came between a query's arrival and its passing concluded it, with no known callee.

**Fix.** Such a query waits for its own answer. If none comes it is lost, as before, and not failed.

**Cost.** That loss is reported 3 s later.

**Test.** `TestAnswerThatComesBeforeItsQueryHasPassedIsAnEarlierOnes` in `agent/internal/probe`.

## packets-1: calls that a firewall reset beyond a probed router vanished

**Found by** a tester, as packets-1.

**Showed.** Five refused calls of a caller with no probe gave an empty final window, with no notice.

**Cause.** The router took any reset for the callee's, and left the call to a probe that had never seen it.

**Fix.** A reset counts as the callee's only if the routes put the callee on one of the machine's Ethernet links. Otherwise the router reports the call, with `probe_blind`. Doubting every reset was rejected: each refusal behind a plain gateway would count twice.

**Cost.** A call that the callee itself refuses beyond a second router counts twice, with the notice. A bridging firewall that forges resets on the callee's own link still can't be told from the callee.

**Test.** `TestResetFromBeyondAnotherRouterHidesNoFailure` in `agent/internal/probe`.

**Still open.** `test/known/packets/packets-1-bridge-resets.py` shows the bridging firewall. Its reset has the callee's addresses, so the router has no fact that tells the two apart. Only the callee's probe knows that it saw nothing, and probes do not compare outsiders' calls. A notice for each reset would mark every refusal behind a gateway. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## packets-2: after an address failed over, new calls to it showed a minute late

**Found by** a tester, as packets-2.

**Showed.** The first flow showed after 61 s, in place of 13 s.

**Cause.** The dead machine still counted as an owner of the address, and a call waited for every owner.

**Fix.** If no machine has lately forwarded the socket, and the owners that speak have passed the call, it is reported as dialled. It stays unchecked, so its window gets a notice if the quiet machine returns and says that it forwarded it. Dropping the quiet owner in the cluster was rejected, since it may share an anycast address and only be paused.

**Cost.** Such a call to a paused anycast machine gets a notice where it could have waited. A call with no mark at a socket that is forwarded still waits for the quiet owner.

**Test.** `TestCallToAnAddressThatFailedOverDoesNotWaitForTheQuietMachine` and `TestCallWaitsForAQuietMachineThatWasForwardingItsSocket` in `agent/internal/probe`.

## packets-3: looped multicast and broadcast gave `flows_lost`

**Found by** a tester, as packets-3.

**Showed.** One mDNS datagram each 2 s marked every window.

**Cause.** The looped copy comes in on an Ethernet link with no frame. No rule could load its hardware address, so it fell through to the counter for a full gate.

**Fix.** A datagram whose hardware address can't be loaded goes to the gate that needs none.

**Cost.** One more comparison for each UDP packet, not measured.

**Test.** `TestMulticastAndBroadcastAreNeitherCallsNorLosses` in `agent/internal/probe`.

## packets-4: with an asymmetric return path, good calls doubled and half were failed

**Found by** a tester, as packets-4.

**Showed.** 20 good calls were final as 40, with 20 failed.

**Cause.** The router saw each SYN and no SYN-ACK, and so reported a failure.

**Fix.** A set in the kernel has the SYNs for which no SYN-ACK has passed. The opener's first ACK on such a connection is copied, and stands for the SYN-ACK.

**Cost.** A set lookup for each TCP packet, and an entry for each handshake, not measured. DNS has no ACK, so a query whose answer returns another way is still reported as failed by the router, with a notice.

**Test.** `TestCallWhoseAnswerGoesBackAnotherWayHasNotFailed` in `agent/internal/probe`.

**Still open.** `test/known/packets/packets-4-dns-returns-another-way.py` shows the DNS case. The router sees the same packets as when the query is lost on its last link. Leaving unanswered queries to the callee's probe would hide that failure, which is worse. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## packets-5: after a Service's backend changed, a refused UDP stream was final as good

**Found by** a tester, as packets-5.

**Showed.** Every datagram was refused by ICMP, and no flow was failed.

**Cause.** A datagram that found the second gate shut was not listed under its real ends, so the error found nothing.

**Fix.** It is listed under the backend that conntrack names for it.

**Cost.** None measured.

**Test.** `TestDatagramThatFindsTheSecondGateShutMayBeRefused` in `agent/internal/probe`.

## packets-6: frames that a switch flooded to a bridging host became failed calls

**Found by** a tester, as packets-6.

**Showed.** Five good calls were final as 15, with 10 failed. Where the hosts' own bridges had forgotten the callee too, 20 datagrams were final as 60.

**Cause.** The IP hooks see a bridged frame before the bridge discards it, which read as a firewall's drop. A frame that the bridge flooded on left by a guest's port, which read as a call to that guest.

**Fix.** For a bridged call of a caller with no probe, the probe looks up the frame's hardware destination in the bridge's table, and remembers that for 10 minutes. An address on the port that the frame came in by is another machine's. If the bridge does not know it, and the probe has not stated the callee, the call is left to the callee's probe, which the audit checks. If the callee is outside `--probed`, there is a notice. `pkttype other` can't tell these frames, since a guest's have it too.

**Cost.** A host with such calls reads its bridges' tables once a second, or up to ten times while frames stray. A call to a guest that its bridge has not heard from since the probe started is missed, with a notice.

**Test.** `TestFramesThatASwitchFloodsAreNoCalls` in `agent/internal/probe`.

## packets-7: a UDP socket that called a pod directly and by its Service got a failed call to nobody

**Found by** a tester, as packets-7.

**Showed.** Every datagram was answered, yet one flow was failed and ended at the Service's address.

**Cause.** The direct datagram shut the gate after NAT, and only datagrams that NAT had changed were noted as having done so.

**Fix.** Direct ones are noted too, in room of their own, so that they push out no translated one.

**Cost.** A conntrack lookup for each later sample of a direct stream, and up to 12,500 more entries. With more than that in the table, direct datagrams go unnoted and the bug can show again.

**Test.** `TestSocketMayCallAPodBothDirectlyAndByItsService` in `agent/internal/probe`.

## packets-8: one unused tap on a bridge lost outsiders' UDP calls to its guests

**Found by** a tester, as packets-8.

**Showed.** 10 answered queries were missing, with a notice.

**Cause.** A tap with no `vnet_hdr` was taken to lead to other machines, so the bridge had no range of guests.

**Fix.** A tap with no carrier is left out when a bridge is judged. The tap itself stays foreign.

**Cost.** None measured.

**Test.** `TestUnusedTapLeavesABridgeToItsGuests` in `agent/internal/probe`.

## packets-9: two masquerading gateways side by side marked windows as lost and doubled

**Found by** a tester, as packets-9.

**Showed.** The counts were exact, with `flows_lost` and `probe_blind`.

**Cause.** Each stated the caller as passing through, though no later router can see a masqueraded call as that caller's.

**Fix.** Only a call that goes on with its opener's address is stated. Gateways side by side that do not masquerade still give the notice.

**Cost.** A conntrack lookup for each such UDP flow.

**Test.** `TestRouterStatesOnlyTheCallersThatItDoesNotMasquerade` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.

## packets-10: for 30 s after a probe started, refused calls to its machine gave `probe_blind`

**Found by** a tester, as packets-10.

**Showed.** A healthy fleet had the notice "that machine's probe has not said where it led".

**Cause.** A new probe holds its progress for 30 s if it has a caller with no probe, and so is quiet after 20 s. Failed calls did not wait for a quiet machine, since it may be down.

**Fix.** A call that was refused has had an answer, so it waits as a good one does. One with no answer still does not wait, and in those seconds still gives the notice.

**Cost.** If a machine's probe was killed, the calls that it refuses show up to a minute late, as its good ones do.

**Test.** `TestCallThatAQuietMachineRefusedWaitsForItsProbe` in `agent/internal/probe`.

## packets-11: a nested probe that was paused doubled calls with no notice

**Found by** a tester, as packets-11.

**Showed.** A guest's own probe was paused for a minute. Its 10 calls were final as 20, with no notice.

**Cause.** A probe's claim to its address ended at its progress once that had stood still for 20 s, in case a container now had the address of a machine that was gone. But such a probe may yet report its backlog.

**Fix.** The claim holds until the source has ended or is retired. Ending it when the source is passed over was rejected, since the backlog still counts in windows that are open.

**Cost.** If a container gets the address of a machine whose probe was killed, its calls get a needless notice until that source is retired. Left alone, those windows get `sources_silent` anyway.

**Test.** `TestCallsThatASecondProbeReportsAreNoticed`, where a guest's probe is paused.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.

## packets-12: a busy DNS Service with another target port lost 6% of its queries

**Found by** a tester, as packets-12.

**Showed.** At 4,000 lookups a second, 112,300 of 120,000 answered queries were final, with `flows_lost`.

**Cause.** A socket's second query was not copied after NAT, and needed the table of crossings, which was full.

**Fix.** That of [packets-18](probe.md#packets-18-in-a-conntrack-zone-a-sockets-second-dns-query-ended-at-the-services-address): every query is copied after NAT, and none takes room in that table.

**Cost.** As for packets-18.

**Test.** `TestEachQueryIsFollowedToAnotherPortInAnyZone` in `agent/internal/probe`.

The table had grown since the find, so the script no longer failed at its own rate. With a sweep of 40 s and 45 s of queries, the probe lost at least 3,972 flows before the fix, and none of 348,444 after it.

## packets-13: a subnet broadcast from a machine with no probe gave notices

**Found by** a tester, as packets-13.

**Showed.** Each probe that heard it said `flows_lost` and `probe_blind`.

**Cause.** A subnet's broadcast address looks like any other, so the datagram was left to its sender's probe.

**Fix.** The rules copy no datagram that came as a broadcast. One that a probed machine's own process sends to its subnet still shows as a call to that address.

**Cost.** One more comparison for each UDP packet, not measured.

**Test.** `TestMulticastAndBroadcastAreNeitherCallsNorLosses` in `agent/internal/probe`.

## packets-14: UDP that an NFQUEUE held for over a second was failed

**Found by** a tester, as packets-14.

**Showed.** Five answered datagrams were final as failed, with no notice.

**Cause.** A datagram that had not passed within a second was taken for dropped.

**Fix.** It has 3 s to pass, as a handshake has, and the second in which it can be refused starts then. It is recognised after NAT however many others came meanwhile. If over 16,384 datagrams wait, or the sweep is shorter, the wait is cut short; on a machine that shows a queue, the datagram then counts as lost.

**Cost.** A datagram that the firewall drops in silence shows 2 s later, and progress waits as long. One that is held for over 3 s is failed.

**Test.** `TestDatagramThatIsQueuedHasThreeSecondsToPass` and `TestDroppedStreamFailsInEachSweepThatIsShort` in `agent/internal/probe`. `TestDatagramThatFindsTheSecondGateShut` now waits out the longer time, and expects the same.

## packets-15: DNS answers in IPv6 fragments made their queries failed

**Found by** a tester, as packets-15.

**Showed.** With conntrack on for IPv4 only, five answered queries were final as failed, with `flows_lost`.

**Cause.** Only conntrack has fragments put together. The probe could not read past IPv6's fragment header, and a later fragment of either version, which has no ports, was counted as finding a gate full.

**Fix.** The first fragment stands for the datagram, and the rules pass over the others.

**Cost.** One more test for each packet, not measured. An answer counts though its later fragments are lost.

**Test.** `TestAnswerInFragmentsIsAnAnswer` in `agent/internal/probe`.

## packets-16: an outsider's UDP calls counted twice if they passed a guest that routes

**Found by** a tester, as packets-16.

**Showed.** 10 DNS queries were final as 20, with no notice.

**Cause.** A datagram kept the link of its first pass, which was the guest's, so the host took the callee for its own.

**Fix.** It keeps the link of its last pass, as a handshake does.

**Cost.** None measured.

**Test.** `TestDatagramThatAGuestRoutesLeadsWhereItLastLeft` in `agent/internal/probe`.

## packets-17: any two routers with over 256 outside callers marked their windows

**Found by** a tester, as packets-17.

**Showed.** Two sites shared no caller, callee or link. Their counts were exact, with `flows_lost` and `probe_blind`.

**Cause.** Past 256 openers, a router stated one address for all the rest, and so matched any other that did.

**Fix.** It states a stand-in for each further opener's /24 or /64, and that one address only past 768 blocks. Two routers that pass on the same call still always match. A sample of the openers was rejected, since it would miss a few shared ones in silence. So was stating the blocks as ranges, which would match guests inside them.

**Not fixed.** Two busy routers still get the notice if their further callers share a block, or if each has callers in over 768 blocks. A description has no room to tell those apart.

**Cost.** A busy router's description grows by up to 14 KB.

**Test.** `TestCallsThatASecondProbeReportsAreNoticed`, where two routers have crowds of their own.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). Routers choose by one rule on the addresses, and state no callers, which replaces this fix and what it left.

## packets-18: in a conntrack zone, a socket's second DNS query ended at the Service's address

**Found by** a tester, as packets-18.

**Showed.** 10 of 20 answered queries were final as unattributed, with no notice.

**Cause.** After NAT to another port a query did not look like one, so only a socket's first was copied there. The others needed conntrack, which the probe reads only in the default zone.

**Fix.** A set in the kernel has the sockets that sent a query in this sweep. Whatever they send with a query's header is copied after NAT, to any port. Queries use neither conntrack nor the crossings. One that is answered but was not seen passing counts as lost.

**Failed attempt.** With the added rules, the kernel's replies to the install overflowed the socket's default buffer, and the library waited for ever. The socket now has a larger one.

**Cost.** A set entry for each socket that asks, and a lookup for each datagram; not measured. Other datagrams of such a socket may be copied too, for a sweep.

**Test.** `TestEachQueryIsFollowedToAnotherPortInAnyZone` in `agent/internal/probe`.

## packets-19: a reply to a masqueraded port 4789 was taken for a tunnel

**Found by** a run of a fleet with masquerade, once.

**Showed.** A healthy machine said `probe_blind`, for a tunnel in another namespace. A script that masquerades to that port shows it.

**Cause.** Any datagram to port 4789, 8472 or 6081 whose first bytes fitted was taken for a tunnel's, and so was any to the port of the machine's own tunnel. Masquerade can give a client such a port. A DNS answer to it was ignored, so its query could fail too.

**Fix.** A DNS answer, and a datagram that conntrack has as a reply, are no tunnel's, unless both ports are the same.

**Cost.** A conntrack lookup for each sample of a tunnel. A reply that conntrack's default zone does not have can still give the notice.

**Test.** `TestReplyToAMasqueradedPortIsNoTunnel` in `agent/internal/probe`.

## packets-20: a probe exited if its table was removed just as it put it back

**Found by** a rerun of a tester's script that had passed before.

**Showed.** A script deleted a probe's tables 150 times, beside an NFQUEUE, and the probe exited with "no such file or directory".

**Cause.** A table and its rules are made in two transactions. If a firewall's reload removed the table between them, the second failed. Only tables with no owner can be removed.

**Fix.** The next check, a second later, installs them again. The time between has `flows_lost`.

**Cost.** None.

**Test.** `TestProbeGoesOnIfItsTableIsRemovedAsItPutsItBack` in `agent/internal/probe`.

## pods-3: taking an address back tied with its next tenant

**Found by** a tester, as pods-3.

**Showed.** East listed an address of west's as an outside endpoint. West's pod there was replaced, and the new one, reported late, had no owner for as long as it lived.

**Cause.** East acquired the address as the old pod left. The new pod's acquire was not later, so it ended nothing.

**Fix.** The answer to `ask_vacant` also names the addresses that are `contested`. A source releases one that it had taken back, from the start of the contest. Moving either event by a nanosecond was rejected: a pod may start in its predecessor's last second.

**Cost.** One more field in the answer.

**Test.** `TestAddressThatWasTakenBackGivesWayToATenantThatHadBegun`, and the lease table's `TestAddressIsContestedWhileTwoSourcesClaimIt`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## probe-1: a scale-up stopped a probe's progress for good

**Found by** a tester, as probe-1.

**Showed.** When 300 addresses of a new machine began to call a server, its probe's progress stood still, and no window was final for 5 minutes.

**Cause.** An answer lists at most 256 exceptions. The same 256 sound addresses filled each one, so an older caller behind them was never judged, and it kept the query's time where they were exceptions.

**Fix.** After a full answer, the next query goes at once and is about the addresses after it. A probe that stops asks until all are judged.

**Cost.** A second of finality for each 256 addresses of such a machine, once.

**Test.** `TestAuditGetsPastTheAddressesOfANewMachine` in `agent/internal/probe`. Without the fix, progress stays a minute behind.

## probe-2: a floating address's last calls went to the wrong service

**Found by** a tester, as probe-2.

**Showed.** 100 calls to `db-blue` and then 50 to `db-green` were final as 49, 67, and 34 to the address itself.

**Cause.** A node answered for an address only from the machine that has it now.

**Fix.** It answers from every machine that has forwarded the socket, and the call's mark says which took it. A machine also states a call for an address that it has just lost or gained. The script gives 100 and 50.

**Cost.** A call that is judged in the tenth of a second in which the address moves may give a notice, though it is followed.

**Test.** `TestCallsToAnAddressThatMovesGoByTheMachineThatTookEach` in `agent/internal/probe`.

## probe-3: a call ended at the machine if a SYN was lost, or sweeps differed

**Found by** a tester, as probe-3.

**Showed.** With 1.4 s of loss, or a refused second SYN, all 10 calls were final on the machine. With `--sweep 30s` there, 3 of a connection's 5 flows were.

**Cause.** No forward near a call's time was taken to prove that it was direct, and near was judged by the caller's own sweep.

**Fix.** A SYN keeps its sequence number when it is sent again. The port's machine states its sweep, and a connection that it never sampled goes where its handshake went. A call with no match, on a socket that was forwarded then, gets a notice.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestResentSYNIsFollowed`, `TestBusyConnectionIsFollowedWhateverTheOtherSweep` and `TestCallThatTheOtherProbeDidNotSeeEndsAtTheMachine` in `agent/internal/probe`.

## probe-4: calls ended at the machine with no notice after a cut-off

**Found by** a tester, as probe-4.

**Showed.** 20 calls were final on the machine, in silence, if either probe was cut off for 100 s or the machine's had stopped.

**Cause.** The notice depended on the port being in a running probe's list, which had forgotten it.

**Fix.** Every held call that is given up gets a notice. For those that did not wait, a probe that was cut off checks its sockets against what the others have forgotten, and one that is over 45 s late to state a port gives the notice itself.

The backend can't be had: a stopped probe saw nothing, and a running one can't keep every call for a caller that may never return.

**Cost.** The first calls to a machine's own process get a notice too while its probe is stopped, since they look the same. So may a port's first calls in a long outage of the cluster.

**Test.** `TestForgottenPortGivesANotice`, `TestLateProbesForwardGivesANotice` and `TestOutageGivesNoNoticeForCallsToManyPods` in `agent/internal/probe`.

## probe-5: through a probed gateway, refused calls counted twice, and some others not at all

**Found by** a tester, as probe-5.

**Showed.** Of 20 calls by a caller with no probe, refused ones were final as 40. None was final if the network dropped them after the gateway, or if the gateway masqueraded them and its probe was paused for 14 s.

**Cause.** The gateway's probe asked conntrack whether a call had left with its opener's address, and guessed when there was no entry. It also left an unanswered call to a probe that might never have seen it.

**Fix.** A SYN is copied once more, after the firewall and the NAT of sources, and the call keeps the socket that it left with. A failed call is left to the callee's probe only if the callee answered it. One with no answer is reported, with `probe_blind`: the gateway sees the same whether the network or the callee dropped it, and only in the second case does the callee's probe report it too.

**Cost.** One more copy of each SYN. An outsider's unanswered call through a gateway that does not masquerade may count twice, and always gives a notice.

**Test.** `TestGatewayLeavesOnlyTheCallsThatTheCalleeAnswered`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.

## probe-6: calls that a full conntrack table or a raw rule dropped were missing

**Found by** a tester, as probe-6.

**Showed.** 20 calls timed out, and the map had no edge, no failure and no notice.

**Cause.** The first copy was made just after conntrack. The `raw` table and conntrack itself come earlier, and both drop packets.

**Fix.** The first copy is made at priority -350, after fragments are put together and before both.

**Cost.** What a `raw` rule drops, such as a flood, is now copied and reported as failed calls.

**Test.** `TestCallsThatAreDroppedBeforeConntrackFail`. The tester's script covers the full table.

## probe-8: a caller behind a load balancer that keeps its address is hidden (partly fixed)

**Found by** a tester, as probe-8.

**Showed.** `web` made 20 calls to `checkout` through a balancer that has no probe and changes only the destination. The map had `web -> balancer`, and `checkout` had no caller and no notice.

**Cause.** The callee's probe leaves a probed caller's calls to that caller's probe, which knows only the address that was dialled.

**Why no probe can tell.** The caller's sees what it would if the balancer were the server. The callee's sees what it would if the balancer were a router. Both of those are healthy fleets, so a notice from either alone would be on nearly every window. Only the two sightings of one connection together show the balancer.

**Fix.** Both probes pick the same handshake without a word between them: the one whose hash of opener and sequence number is least in its window. The caller's states that for each socket in `--unprobed`, and the callee's asks about its own for each opener and socket, through the lists of [old-15](probe.md#old-15-a-nested-probe-or-a-second-router-counted-a-call-twice-and-other-zones-were-not-read-with-no-notice). A match is the same connection, so it is no guess. It finds only one backend, but a notice is on the whole window. The map still draws only what the caller's probe saw: reporting the call at the callee too would double it where the balancer has a route.

**Not fixed.** Later packets have no mark but the opener's port, which Linux uses for several destinations at once, and so has UDP. Only the connection that was matched is followed. A fleet of over 2,500 probes does not check, since each query would store a description. Neither is a balancer checked that is not in `--unprobed`: a caller can't tell its address from a pod's.

**Cost.** None without `--unprobed`. With it, a machine that calls those ranges stores its description with each query, with up to 9 KB more. A query has 16 bytes more for each opener and socket in each window, up to 256 KB. Neither was measured in a fleet. Progress does not wait, so with a `close-delay` under 30 s the notice may follow finality. A balancer that has a route gets the notice too, since probes know no leases.

**Designs that were rejected.** None was built.

| Design | Why not |
|---|---|
| Doubt a call that comes by way of an address in `--unprobed` | Any router would give notices, and a cloud's balancer is no hop at all |
| Callers state the marks of their calls to unprobed addresses, as for [published ports](../published-ports.md) | The callee does not know which calls to ask about, so it would check every call that it leaves: 5M a second at Kestrel, through descriptions that are stored in the logs |
| Sample the first handshake of a window | A millisecond between the clocks makes that a different one for a busy caller |
| Both ends report, and the cluster merges them | It doubles ingest, and needs a connection's identity in every flow and a new stage |

**What works.** A lease that gives the balancer a role and a route, such as `10.0.0.3 balancer gateway 443=checkout:8443`, draws `web -> checkout` in the tester's scene. The Kubernetes source gives a Service its load balancer's addresses.

**Test.** `TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed` and the others in its file. `go run ./test/known probe-8` has a connection that is older than the probes, and is expected to fail.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## probe-10: a living probe was retired, since its address once had another tenant

**Found by** a tester, as probe-10.

**Showed.** A machine took an address whose earlier lease had ended. Its probe was cut off for 60 s, was retired after 25 s, and its 20 calls ended up late, in no total.

**Cause.** `hasDeparted` took the address's last tenant for the machine.

**Fix, cost and test.** Those of [owners-5](ingest.md#owners-5-a-probe-that-was-only-cut-off-was-retired-as-gone): the early retirement is deleted.

## probe-11: a call that was resent went to its backend's previous tenant

**Found by** a tester, as probe-11.

**Showed.** A Service dropped two SYNs, and then got a pod on a recycled address. The good call was final on the service that had the address before.

**Cause.** The callee came from the last SYN, and the time from the first.

**Fix.** A call has the time of the SYN that named its callee, or that was answered. Its 3 s still count from the first.

**Cost.** None.

**Test.** `TestCallHasTheTimeOfTheSYNThatFoundItsCallee`.

## probe-12: UDP through a Service went to the wrong service once its backend had changed

**Found by** a tester, as probe-12.

**Showed.** One socket sent the same line to two Services, and after a redeploy all calls to one were on the other. With the probe 12 s behind, a call went to an address's previous tenant.

**Cause.** After a change of backend, the copies before and after NAT are of different datagrams. The probe matched them by their bytes, or else took conntrack's backend of now for an earlier time.

**Fix.** Conntrack is asked as soon as the first copy is read, and is believed only if a datagram of that socket was seen to go there within the last sweep. A copy that goes elsewhere is then not matched to it. If the two disagree and the probe is behind, the call counts as lost. A fingerprint includes IPv4's id or IPv6's flow label. See [probe-7](lease-agents.md#probe-7-calls-that-the-machines-firewall-stopped-were-final-as-good) for a failed attempt.

**Later.** A stream whose gates already open at different moments may lose its entry before the probe asks. If no datagram followed, that flow was failed, which a script showed by pausing the probe for half a second. Nothing shows whether it passed, so it now counts as lost, once; later ones that do not pass are failed. Having the kernel attach the entry to each copy would give the fact, but needs `NETFILTER_NETLINK_GLUE_CT`, which the tested kernel lacks. `TestStreamThatLosesItsEntryIsNotGuessedToFail` has this.

**Cost.** That of probe-7, and memory for up to 25,000 exchanges.

**Test.** `TestDatagramGoesToTheBackendThatItReached` and `TestDatagramThatFindsTheSecondGateShut`.

## probe-13: a route through one container hid the calls of all on its bridge

**Found by** a tester, as probe-13.

**Showed.** After `ip route add ... via` a container, 20 calls of its neighbour had no edge and no notice.

**Cause.** Any route with a gateway made the whole bridge a way to other machines, so the probe left its own containers' calls to their probe, which was itself.

**Fix.** A bridge that has only veths, and no default route, stays the containers'. If it has such a route, only the addresses outside the containers' ranges are other machines'.

**Cost.** None.

**Test.** `TestRouteThroughOneContainerHidesNoOthersCalls`.

## probe-14: doubled calls had no notice on a busy server, or from a new range

**Found by** a tester, as probe-14.

**Showed.** 20 calls from a probed caller outside `--probed` were final as 40, with no notice.

**Cause.** The audit kept only the first 100 reported addresses of a round. The new range is [probe-29](probe.md#probe-29-a-call-counted-twice-and-its-final-window-had-no-notice).

**Fix.** It checks every reported address, up to 65,536 at a time, and asks early at half of that. Calls that find no room get a notice. A complaint from the caller's probe alone was rejected: it can't tell whether the callee has a probe.

**Cost.** Up to 5 MB more for each of two lists, and longer queries from machines with many outside callers. A machine with more than 65,536 of them between two answers gets notices, even if its ranges are right.

**Test.** `TestAuditFindsADoubledCallerInACrowd`.

## probe-15: a call to a NodePort on loopback had no edge

**Found by** a tester, as probe-15.

**Showed.** 20 calls to `127.0.0.1:30080`, which led to a pod on another machine, were in no window, and there was no notice.

**Cause.** The rules left out every packet from a loopback address, and the callee's probe left the masqueraded call to the caller's.

**Fix.** They leave out only packets that are also bound for loopback, so such a call is first copied after NAT. Its opener is the address that the machine's routes give it towards the callee. Conntrack can't be asked, since the port that was dialled is gone by then. A busy connection counts by its callee's packets, as the opener's address can have no other tenant.

**Cost.** One more comparison for each loopback packet, and a route lookup for each such call. A DNS query made this way is not failed for want of an answer.

**Test.** `TestCallToANodePortOnLoopbackIsTheMachines` in `agent/internal/probe`. Without the fix it gets no flow.

## probe-16: a container's address that led to another container hid that

**Found by** a tester, as probe-16.

**Showed.** 20 calls were final on `search-old`, whose address its machine forwarded to `search-new`.

**Cause.** The notice for an address that is not the machine's own left out its containers' ranges.

**Fix.** It no longer does, and the machine states those forwards, so later calls can be followed. The first ones end at the address dialled, with the notice: they look like any call between pods, and those must not wait for another probe.

**Cost.** Such a machine says `probe_blind` for as long as it forwards those calls.

**Test.** `TestWhoReportsACall` in `agent/internal/probe`.

## probe-17: an overlay in another namespace was drawn in place of its calls

**Found by** a tester, as probe-17.

**Showed.** With a VXLAN link moved into another namespace, the map had calls each way between the machines, none between the containers, and no notice.

**Cause.** The probe knew only the ports of its own namespace's tunnels.

**Fix.** It also knows a VXLAN or Geneve header on the usual ports, and leaves such a packet out. If the tunnel ends on this machine it says `probe_blind`. The calls inside can't be had: they pass no hook of this namespace, and only one wrapped packet in a sweep is copied.

**Cost.** A machine with such an overlay has a notice while that carries packets.

**Test.** `TestTunnelOfAnotherNamespaceIsNoCallAndIsNamed`.

## probe-18: beside a flood of refused calls, hanging ones counted twice

**Found by** a tester, as probe-18.

**Showed.** 10 calls that hung for 40 s, beside 5,000 refused ones a second, were final as 20.

**Cause.** Refused calls pushed the hanging ones out of the memory that tells a resent SYN from a new one.

**Fix.** That memory has only calls with no answer. If those alone overflow it, the probe says `probe_blind`.

**Cost.** Over 25,000 unanswered calls in 70 s may give a notice.

**Test.** `TestHangingCallCountsOnceOrHasANotice`.

## probe-19: a new tenant's first datagram was missed

**Found by** a tester, as probe-19.

**Showed.** An address's next tenant sent one datagram from the same fixed port, 3.5 s after the last one's, and had no edge.

**Cause.** The set that lets one datagram be copied in a sweep was keyed by addresses and ports, which outlive a tenant.

**Fix.** For UDP that comes in on Ethernet, the key has the sender's hardware address too.

**Cost.** One more set. A next tenant that has the same hardware address as well is still taken for the last one within a sweep.

**Test.** `TestNextTenantsDatagramFromTheSamePortCounts`.

**Still open.** `test/known/probe/probe-19-same-hardware-address.py` shows the tenant with the same hardware address. Only its bridge port differs. Rules at the IP hooks can't read that, and can't share a set with a bridge's table. Emptying the set whenever a link appears would count every running stream once more. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## probe-20: starting and stopping a probe dropped packets that waited in NFQUEUE

**Found by** a tester, as probe-20.

**Showed.** A firewall judged packets through NFQUEUE, and lost 16 of 20,000 while a probe started and stopped five times.

**Cause.** The kernel drops all of a namespace's queued packets whenever any hook is removed, since they hold a place in the list of hooks. Deleting the probe's tables removes its hooks.

**Fix.** If a program has a queue when the probe starts, the probe's tables get no owner. It then ends by deleting their rules and sets, and leaves the hooks, which the next run fills again. Once there is no queue, a run deletes them.

**Not fixed.** A queue that is bound after the probe has started still loses what waits in it when that run ends. The kernel removes an owned table with its socket, and an owner can't be taken off. Tables that never have an owner would leave a killed probe's rules on every machine.

**Cost.** On a machine with a queue, empty hooks stay after the probe, a killed probe's rules stay until its next start, and `nft flush ruleset` costs up to a second of calls, with a notice.

**Test.** `TestPacketsWaitOnInAQueueWhileProbesComeAndGo`.

**Still open.** `test/known/probe/probe-20-queue-bound-later.py` shows the queue that is bound later. Changing a live table's flags was tried, on Linux 7.3: the kernel refuses both to take its owner off and to make it persist, with `EOPNOTSUPP`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## probe-22: a NodePort sent calls to the next tenant of an old pod's address

**Found by** a tester, as probe-22.

**Showed.** Of 1,000 calls to `search`, 4 were final on `payments`, which took each old pod's address 0.3 s after its last call.

**Cause.** As [agents-8](probe.md#agents-8-a-published-ports-calls-all-went-to-one-backend). The borrowed backend had left by the call's own time.

**Fix.** A call goes to the backend of its own connection. The script gives 1,000 to `search`.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestEachCallOfOneSecondGoesToItsOwnBackend` in `agent/internal/probe`. `TestNodePortIsExactWhileAddressesChangeHands` in `agent/cmd/leasemap-agent` does it with real kube-proxy in both modes, but the old code passed that in both of its two runs.

## probe-23: outside calls to a guest on the machine's own network bridge were missing

**Found by** a tester, as probe-23.

**Showed.** 20 calls from a caller with no probe had no edge and no notice.

**Cause.** The range of a bridge that has the network card is not the guests', so the probe left the calls to the callee's probe, which was itself.

**Fix.** The link that a call left on, or that its answer came in on, says whether the callee is a guest. The probe then states that address.

**Cost.** None.

**Test.** `TestOutsidersCallToAGuestInNoRangeIsReported`.

## probe-24: an address's next tenant was taken for the last one's UDP server

**Found by** a tester, as probe-24.

**Showed.** A new tenant called from the port on which the last one had served, and was drawn as the callee.

**Cause.** The probe remembered servers' sockets for up to 20 minutes, and believed that before conntrack.

**Fix.** It remembers no servers: see [agents-5](probe.md#agents-5-a-udp-servers-own-calls-were-dropped-and-their-replies-drawn-as-calls-to-it). Between two fixed ports, conntrack decides.

**Cost.** That of agents-5.

**Test.** `TestSocketThatServesOnePeerMayCallAnother`, in which a socket that has served goes on to call.

## probe-25: a healthy fleet said that flows were lost

**Found by** a tester, as probe-25.

**Showed.** Outside calls through a probed router, to a pod whose range had never called out, got `flows_lost` and `probe_blind`.

**Cause.** The router leaves such a call to the callee's probe and checks that there is one, but a probe stated a guests' range only when it called out.

**Fix.** It also states the range when it reports an outside call that was dialled to a guest.

**Cost.** None.

**Test.** The case "an outsider's" of `TestWhoReportsACall` in `agent/internal/probe`, which now expects the statement.

## probe-26: calls to a late probe's port ended at the machine in silence

**Found by** a tester, as probe-26.

**Showed.** A new machine's probe reached the cluster after 30 s. The 20 calls to its port in that time were final on the machine.

**Cause.** An address that no probe had stated was taken as direct, and never checked again.

**Fix.** Such calls stay unchecked for a minute, and get a notice if a forward turns up. A probe that is later than that gives the notice itself. They still end at the machine: to hold them, every first call to a pod or an unprobed server would have to wait a minute too.

**Cost.** A socket whose port number is forwarded somewhere stays in the checks for a minute.

**Test.** `TestLateProbesForwardGivesANotice` in `agent/internal/probe`.

## probe-27: DNS queries that drew a port again were not counted

**Found by** a tester, as probe-27.

**Showed.** 5,000 unanswered queries in 4 s were final as 4,612, the number of distinct ports. By the same rule, a socket's second query could go unanswered and not show.

**Cause.** The rules copied one datagram for each pair of sockets in a sweep. A packet does not show whether its socket is new.

**Fix.** Every DNS query is copied, and is a call of its own, which its id matches to its answer. One that is sent again while it waits counts once. Counting only the unanswered ones was rejected, since a busy socket that loses a few would look as if most failed.

**Cost.** Two more copies and one more flow for each further query of a socket. A look-up of both A and AAAA is now two flows.

**Test.** `TestEachQueryOfASocketIsACall`.

## probe-28: outside calls that hung on a container were missing if it was removed within 3 s

**Found by** a tester, as probe-28.

**Showed.** 20 unanswered calls had no edge and no notice.

**Cause.** The probe judged whose callee it was by the routes at the call's end, and so left the calls to itself.

**Fix.** It goes by the link that the SYN left on, as in [probe-23](probe.md#probe-23-outside-calls-to-a-guest-on-the-machines-own-network-bridge-were-missing).

**Cost.** None.

**Test.** `TestOutsidersCallToAGuestInNoRangeIsReported`.

## probe-29: a call counted twice, and its final window had no notice

**Found by** `TestProbedMachineOutsideTheRangesIsNamed`, in 1 of 12 staggered runs.

**Showed.** The window of the call was final with no notice at all, and the callee's probe had logged no doubt. The call was 1.1 s before the window's end.

**Cause.** By a reading of that log and the code, two probes raced. The callee's asked about the caller as soon as it had reported the call, and the caller's stated its range at the same moment. `judgeReported` judged an address once, so if the question came first, nobody looked again. The window's end plays no part in this. probe-14's second script forces the same order.

**Fix.** A reported caller stays in the audit, and holds progress, until an answer is from `stateWithin` after its call, as one that was left does. While the fleet starts or the cluster comes back, that is 30 s.

**Cost.** A probe with callers that have no probe states progress about 4 s later, and none past such a call in its first 30 s.

**Test.** `TestAuditWaitsForAReportedCallersProbeToStateIt`. Without the fix, progress passes the call and the audit finds nothing. The test that found it is unchanged.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.

## taps-1: saved samples fill the table, and a balancer's calls get no notice

**Found by** a tester, as taps-1.

**Showed.** 35 s after the restart of a probe with 55 busy sockets in `--unprobed`, 20 calls through a balancer had no notice.

**Cause.** A regression from 318accef. Resumed samples were kept for 70 s, and new ones were dropped at 512.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](probe.md#fleets-2-a-probes-clean-restart-drops-the-balancers-notice) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.

## taps-2: routed UDP to a guest that has moved counts twice

**Found by** a tester, as taps-2.

**Showed.** A guest came up on another host with the same hardware address and did not announce itself. An outsider's 20 datagrams were final as 40, with no notice.

**Cause.** A regression from 52f4af2a. `findPort` took the remembered port though that link had gone, and an unknown link counts as a guest's.

**Fix.** A port that has gone stands only for calls from before the bridge last had the guest there. Later ones are left to the callee's probe.

**Cost.** While the old host still states that guest, those windows have `probe_blind`, even if the count is right.

**Test.** `TestOutsidersDatagramsThatAreRoutedToABridgeWithACardGoByTheirPort` in `agent/internal/probe`.

## taps-3: a disk stall stops the audit, and calls to published ports end at the machine

**Found by** a tester, as taps-3.

**Showed.** With the callee's disk frozen, NodePort calls were final as calls to the node, with `probe_blind`.

**Cause.** A regression from 318accef. The samples were synced in the goroutine that carries the publisher's statements.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](probe.md#fleets-2-a-probes-clean-restart-drops-the-balancers-notice) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.

## taps-4: a masqueraded UDP stream whose backend has changed hides its socket's failed calls

**Found by** a tester, as taps-4.

**Showed.** One socket sent to a masqueraded Service and to a dropped address. After a change of backend the failing edge was missing, with `flows_lost`.

**Cause.** A regression from 4008266. `crossAlone` looked the entry up by its real ends, which no masqueraded entry has, and so took the stream for one in another zone.

**Fix.** A crossing whose entry was found by its dialled ends is remembered as traced, and does not mark its socket.

**Cost.** Up to 5 MB.

**Test.** `TestMasqueradedStreamOutOfStepHidesNoFailureOfItsSocket` in `agent/internal/probe`.

## taps-5: with source routing on a bridge whose uplink is a veth, neighbours' calls count twice

**Found by** a tester, as taps-5.

**Showed.** A probed neighbour's 10 calls were final as 20, and `probe_blind` blamed a nested probe.

**Cause.** A regression from 675a5b8. Any bridge of veths whose default route is in another table was taken for one of containers.

**Fix.** The probe reads and follows the routing rules. Such a bridge is of containers only if the rules pick its table by sources on it that are not the machine's.

**Cost.** A gateway container that is chosen by a mark, or by the bridge's whole range, makes its bridge lead to other machines, as before 675a5b8.

**Test.** `TestRuleSaysWhetherAPolicyRouteLeadsToOtherMachines` in `agent/internal/probe`.

## taps-6: the load balancer notice outlasts the manual's remedy

**Found by** a tester, as taps-6.

**Showed.** After the balancer had a probe and had left `--unprobed`, a busy connection still gave `probe_blind`.

**Cause.** A regression from 318accef. A run took up the saved connections whatever its ranges were.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](probe.md#fleets-2-a-probes-clean-restart-drops-the-balancers-notice) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.

## taps-7: fleets-4 remains with over 256 callers, or if the probe is stopped during the wait

**Found by** a tester, as taps-7.

**Showed.** One second of calls from 300 addresses with no probe marked every window that had waited for leases. So did a SIGTERM during the wait.

**Cause.** `judgeLeft` forgot the wait after an answer's first page. A probe that stops names the address before its progress has caught up.

**Fix.** Each page of an answer is judged as its first.

**Not fixed.** The stop (`MODE=term`), which was not tried. It gives a needless `probe_blind`, and no wrong count.

**Test.** `TestCallsOfManyThatWereMissedBeforeAWaitMarkOnlyTheirOwnTime` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## taps-8: one probe's hung disk holds finality for the cluster

**Found by** a tester, as taps-8.

**Showed.** With one disk frozen, no later window was final within 90 s of its end.

**Cause.** A regression from 318accef. Saving the samples had no time limit, and progress waits for the audit.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](probe.md#fleets-2-a-probes-clean-restart-drops-the-balancers-notice) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.

## taps-9: outside calls that hang on a silent guest behind a second bridge are missed

**Found by** a tester, as taps-9.

**Showed.** Three hung calls to a guest that the bridges had aged out gave no edge, and a misleading `probe_blind`.

**Cause.** A regression from 0c612d73. They were taken for flooded frames, since the probe read no bridge's table until an outsider had called.

**Fix.** Where a veth joins two bridges, it reads their tables from the start.

**Not fixed.** A guest that was aged out before the probe began, or over 10 minutes ago, is still unknown, with a notice.

**Cost.** One reading in 5 s on such machines. Not measured.

**Test.** `TestCallThatHangsOnAGuestBehindASecondBridgeCountsThoughThatHasAged` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## taps-10: a probe whose disk hangs does not end its source on SIGTERM

**Found by** a tester, as taps-10.

**Showed.** 70 s after SIGTERM its source was active and silent, and held finality.

**Cause.** `publisher.stop` wrote the file `forwards` with no time limit, before the source ended.

**Fix.** It waits 2 s for that write.

**Cost.** If the file is not written, calls that other probes still hold get a notice, as after a kill.

**Test.** `TestHungDiskDoesNotKeepAPublisherFromStopping` in `agent/internal/probe`.

## wires-1: a pod's calls vanished for minutes after its address had left a probed machine

**Found by** a tester, as wires-1.

**Showed.** A pod with a route of its own made one call and was deleted. Its address went to a machine in `--probed` with no probe. Its 20 calls from there were missing, with no notice.

**Cause.** A range stayed stated for 200 s after its last call, for the probes that ask late, and a statement had no end.

**Fix.** A stated range whose route has gone carries an end: 4 s after that, or after its last call. Later calls that are left to it get `flows_lost`. The end is dropped when the route is back.

**Rejected.** Stating the range for a shorter time. A probe that asks late would take its true calls for missed.

**What stays.** A guest that has no route of its own, as on a bridge with a network card, is still stated for 200 s after it has moved. Ending its statement whenever it is idle would race with its next call.

**Cost.** A new entry in a machine's description, which a node of 0.4.0 takes for an address that nobody has. One more query when a stated route goes or comes back.

**Test.** `TestAuditFindsTheCallsOfAnAddressThatHasLeftItsProbe` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## wires-2: flooded handshakes counted twice

**Found by** a tester, as wires-2.

**Showed.** An outsider made 20 calls to a bridged guest that answered from a second link, so the switch flooded them. A second bridging host reported them too: 40 flows, with no notice.

**Cause.** Since 7e22788 a call that had not failed was no stray. But a handshake is also concluded from the opener's ACK alone, which is flooded as its SYN was.

**Fix.** Such an ACK is not taken for an answer when strays are judged. The bridge's table decides, as for a call with no answer.

**Cost.** If a guest's answers do not pass its host, and the bridge does not know the guest, its calls from outside get a notice and do not count.

**Test.** `TestFloodedHandshakeIsNoCallThoughItsOpenerConfirmsIt` in `agent/internal/probe`.

## wires-3: UDP and long connections on a tagged VLAN across a bridge were missing, with no notice

**Found by** a tester, as wires-3.

**Showed.** Two guests talked on VLAN 5 with `bridge-nf-call-iptables=1`. Their handshakes showed, but not their DNS queries or a busy connection.

**Cause.** `br_netfilter` passes tagged frames by unless `bridge-nf-filter-vlan-tagged` is 1, and the probe did not look at that.

**Fix.** The bridge table counts the tagged TCP, UDP and SCTP frames that are forwarded to one station. While the count grows and that setting is 0, the probe says `probe_blind`. It can't see those calls, and changes no setting.

**Cost.** Six rules for each bridged frame. A tagged frame that a switch floods to the host gives the notice too.

**Test.** `TestTaggedFramesThatSkipTheIPHooksAreNamed` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## wires-4: restarting a static source gave an address back to its previous tenant

**Found by** a tester, as wires-4.

**Showed.** A second source had taken over a line's address. The static source was restarted with its file unchanged, and the calls went to the line again for good, with no notice.

**Cause.** A static source acquired every line anew at each start, in case another source had ended its lease. That ended the other's.

**Fix.** It renews only at a map that does not know it, or that is of release 0.4.0 and so can't say which addresses are vacant. Elsewhere it takes back the vacant ones, as it does while it runs.

**Cost.** A restart no longer takes an address from another source's lease that has no end. Release that lease, or take the line out and put it back.

**Test.** `TestRestartedLineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## wires-5: calls to a stopped probe's published port end at the machine, with no notice

**Found by** a tester, as wires-5.

**Showed.** A pod that keeps its address, and had called port 80 elsewhere, called port 80 of a machine whose probe had stopped. The edge ended at the machine.

**Cause.** `follower.hold` lets such a call go if no running probe publishes that port number, and nothing asks about it afterwards.

**Open.** Three ways were weighed, and none was built. Counting stopped probes' ports as published misses a port that had no call before the stop, as here. Checking every new socket against the stopped machines would mark a healthy fleet's windows wherever a pod that only serves has a former machine's address. Listing those machines in the answer has the same fault, and has every probe ask at each stop.

**Cost.** None.

**Test.** None.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## wires-6: calls that NAT sent to 127.0.0.1 were missing

**Found by** a tester, as wires-6.

**Showed.** A machine published a process on loopback through `route_localnet`. The calls of an outsider and of its own container were missing, with no notice.

**Cause.** A call was left out if its callee after NAT was on loopback, whatever was dialled.

**Fix.** One that came in by a link is kept. It ends at the socket that was dialled if that is the machine's, as the caller's probe would have it, and otherwise at the machine's address, as after a redirect.

**Cost.** A route lookup for each such call to an address that is not the machine's. The machine's own calls that NAT sends to loopback are still left out.

**Test.** `TestCallThatNATSendsToLoopbackEndsAtTheMachine` in `agent/internal/probe`.

## wires-7: a pod that gets a dead machine's address marks windows as lost and doubled

**Found by** a tester, as wires-7.

**Showed.** A machine's probe was killed and passed over, and a pod elsewhere had its address. The pod's calls counted once, but their window had `flows_lost` and `probe_blind`.

**Cause.** A quiet probe's claim to its own addresses has no end, since it may be a guest's that will yet report its backlog.

**Open.** Ending the claim once closing has passed the probe over was weighed, and not built. A guest's probe that then resumes reports into the windows that are still open, whose calls the host's audit has already let go. That trades a needless notice for a double count with none. Retiring the dead source ends the notice.

**Cost.** None.

**Test.** None.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## wires-8: a Service took back a load balancer IP that another source still held

**Found by** a tester, as wires-8.

**Showed.** A static line had taken over the IP. The Service then changed its owner, or was edited while its source was stopped, and had the calls again for good.

**Cause.** The change began a new tenancy, whose acquire ended the other source's lease. The book did not know that it had lost the address.

**Fix.** The book records from the map's `rivals` that a tenancy is `displaced`, and the one that continues it inherits that. Its acquires are not sent until the map says that the address is vacant.

**What stays.** A change within 5 s of the takeover may still end the other's lease. So may a listing after a restore.

**Cost.** A field in the agent's state. If the other lease ends just around the change, a few seconds go to nobody.

**Test.** `TestFrontThatChangesItsOwnerEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## wires-10: a guest's tunnel had no notice on a bridging host, or beside the host's own on that port

**Found by** a tester, as wires-10.

**Showed.** Two guests made 20 calls inside their VXLAN tunnel. The window had no edge and no notice.

**Cause.** The notice went by the guests' ranges, of which a bridge with a network card has none. And any packet to the port of one of the machine's tunnels was taken for that tunnel's.

**Fix.** A tunnel is the machine's only if one of its ends is. Any other gives the notice if it came in by a guest's link, or has an end in a guest's range.

**Cost.** None.

**Test.** `TestGuestsTunnelIsNamedWhateverLinksItsHostHas` in `agent/internal/probe`.

## wires-11: a UDP server on a port over 32767 gives `flows_lost` on a healthy fleet

**Found by** a tester, as wires-11.

**Showed.** 40 good calls to port 51820 through a masquerade with `--random-fully` all counted, but with `flows_lost`. From a pod whose ports begin at 1024, about half counted.

**Cause.** `datagrams.isFromClient` does not believe conntrack that a port under 32768 called one above it. The datagram counts as lost before the reporter decides whose it is.

**Tried.** Believing conntrack. The tester's script then passed, but in `TestServersDatagramIsNeverACall` a server was reported as its client's caller, with no notice. That is worse, so it was not kept.

**Considered.** Counting a loss only if this probe would have reported the call. By reading, the server's replies would still count: they look like the calls of a local client whose conntrack entry was lost, which no other probe reports.

**Not fixed.** Left to try: believe conntrack once the receiving socket has had several such callers.

**Test.** The tester's script.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## wires-14: connections that the firewall has cut go on counting as good calls

**Found by** a tester, as wires-14.

**Showed.** After `iptables -I FORWARD -j DROP`, ten connections with heartbeats from both ends gave 20 good flows in the next two windows, with no notice.

**Cause.** TCP samples are copied before the firewall, and `repeats.pair` takes both ends' retransmissions for proof.

**Tried.** Sampling at the `leaving` hook. The tester's script then passed, but `TestCallToANodePortOnLoopbackIsTheMachines` lost a flow. Packets have their real ends there, and by reading conntrack can't find a connection by those if both of its ends are translated, as a masqueraded Service's are. It was not kept.

**Not fixed.** Left to try: keep the samples where they are, add a second gate after the firewall as UDP has, and match the two copies by their sequence numbers. That doubles the gates' memory, and UDP's two gates have caused several bugs by getting out of step.

**Test.** The tester's script.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
