# history-3: a probe that was refused on the minority side of a partition lost its backlog

**Found by** a tester, as history-3.

**Showed.** A partition of 315 s put one node and one probe on one side. The probe got 429 throughout, was passed over, and 2,753 of its 3,329 flows were late. For a probe that started during the partition, 55 s were enough.

**Cause.** Outages are kept by each flow log. The logs were healthy on the majority side, and never heard of the refusals.

**Fix.** A count says when a node has gone, and while any is silent. Sources that have not advanced since it went keep a `Grace` until `silence` after its return, within `mass-silence`. An unknown probe can only be waited for blindly. So while a silent node's machine answers no dial, leaders report a hold from just before that, for up to `outage-pause`, and `close-delay` after its return.

**Rejected.** Holding for every silent node. A killed or paused node refuses nobody, and each would have cost 5 minutes of finality.

**Cost.** The loss of a node's machine stops finality for up to 5 minutes. A probe that dies for good with a node, as one on the same machine does, holds it for an hour or until it is retired. A probe that starts beyond a partition is still late if that lasts over `outage-pause`, or if a proxy between the nodes answers their dials.

**Why the rest stays.** The majority sees the same whether a machine is dead, or cut off with a new probe beside it. Any wait that ends is too short for some cut, and one that does not end stops finality for good when a machine is lost. `outage-pause` is where the operator draws that line. Holding until the node returns or is removed would cover this cut, at the price of all finality whenever a machine dies, and would still miss a probe that reaches no node at all. Refusing does not help either: the probe is refused throughout, and its windows have closed by the time that it is heard. The flows are kept, under `late`.

**Test.** `TestAProbeThatStoppedAsANodeWentIsAwaitedUntilThatIsBack` and `TestWindowsStayOpenForProbesThatStartBeyondAPartition` in `internal/ingest/flowlog`, and `TestOnlyAPeerThatNeitherTakesNorRefusesConnectionsIsUnreachable` in `internal/cluster/mesh`.

**Since 0.5.0** [senders can be announced](../announced-senders.md), and windows then wait for them. One that is neither heard nor announced remains a limit.
