# record2-8: a node whose disk hangs stays ready while it refuses every batch

**Found by** a tester, as record2-8.

**Showed.** A balancer kept a probe on it, and 72 of 103 batches were late.

**Cause.** A node that heard most of its peers was ready.

**Fix.** It must also have applied some of the control log lately, unless the cluster is dormant. Otherwise it fails `/readyz` and sheds its streams, as one that is cut off does.

**The rest.** A probe that had only that node's address was still passed over: 71 of 98 batches were late, and none if the node was paused. Closing waits for the probes of a silent node, and this one still answered its peers.

A node whose news of control is 10 s old now tells the roster, and counts as absent. It goes on passing batches on for `future-limit` and `slack`, and may begin to refuse any probe in that time, so each count until 15 s after that takes it for a node that has just gone. From then on it refuses heartbeats too, since an advance would end their sender's grace. With that no batch was late.

**Rejected.** Counting every slow node as absent: its probes' next advance ends their grace before the refusals begin. Reporting each refusal as an outage: one sender that keeps trying the node would stop finality for as long as the disk hangs.

**Cost.** If control stands still for 25 s on all nodes, all fail `/readyz`. A probe that stops for good within about 3 minutes of the hang's start holds finality while the hang lasts, for up to an hour, as one that stops when a node dies does. The roster's `Trouble` has a new field.

**Tests.** `TestANodeThatHearsTheOthersAndStoresNothingIsNotReady`. In `test/finality`, `TestAProbeThatKnowsOnlyANodeWhoseDiskHangsIsAwaited` fails without the fix, and `TestAProbeThatStopsLongAfterADiskHasHungIsPassedOver` bounds the cost.
