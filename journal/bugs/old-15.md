# old-15: a nested probe or a second router counted a call twice, and other zones were not read, with no notice

**Found by** a reading of the manual, as old-15.

**Showed.** The manual listed these as limits. A guest with a probe of its own had each call reported twice, and so had two machines with no probe and two probed routers between them. A gateway that masqueraded a datagram in another conntrack zone left it to the callee's probe, which left it to the gateway's.

**Cause.** The audit checked only what rested on `--probed`. A missing conntrack entry was taken to mean no masquerade.

**Fix.** A probe lists the guests whose calls it reported, and the openers of the calls that only passed through. A router also states up to 256 such openers. The cluster answers with those that another probe has as its own address, or has stated so, and their windows get `flows_lost` and `probe_blind`. A missing entry gives `probe_blind`. Handshakes need no entry since [probe-5](probe-5.md), and a busy connection with none already counted as lost.

The counts stay double. Leaving a guest's calls to the probe that has its address was rejected: two machines may have the same masqueraded range, and the one whose guest has no probe would then hide its calls. Two routers can't tell whether they saw the same call without stating every call, so two that are side by side and share a caller get the notice too.

**Failed attempt.** At first progress did not wait for this check. The fleet's test then found a final window whose notice had yet to come. That was the one failure of `TestGuestThatRunsAProbeOfItsOwnIsNamed`.

**Not fixed.** Two short spells still go unchecked. Each needs a probe that is gone before its next query. If a caller's probe stops for good, and the callee's does before the nodes have read that, the calls between are missing with no notice. A probe that waited for a newer reading as it stopped gave the notice, but took 5.5 s to stop in place of 1.3. It watches nothing meanwhile, so every restart would lose 4 s more of calls, and that was not kept. `go run ./test/known old-15` shows this spell and the doubled calls.

**Cost.** The query has a third list, of about 2 bytes for each guest, and a range has one more flag. Nodes of 0.4.0 refuse such a query. A node indexes the machines' own addresses once in each round. In a fleet of up to 2,500 probes, one whose guests make calls states progress up to 13 s later.

**Test.** `TestGuestThatRunsAProbeOfItsOwnIsNamed`, `TestCallsThatASecondProbeReportsAreNoticed` and `TestDatagramInAnotherZoneIsNotLeftInSilence`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
