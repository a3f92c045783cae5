# groups-3: a node with a slow inbound link kept its leads

**Found by** a tester, as groups-3.

**Showed.** With 800 kbit/s towards one node and short round trips, nothing settled, and later all answers stood still. Status named no node.

**Cause.** A leader gave way for being behind with control only after a start. Readiness took any movement of control for catching up.

**Fix.** A node that is 10 s behind with control, while most of those that answer are not, hands over its flow logs and shards and takes none. Status names it, and `/readyz` fails once it has been 20 s behind for 5 s. If most nodes lag, none is blamed.

**Cost.** Settling still stands until the node is 10 s behind, which took 10 to 20 s in the tester's script. A ready node that needs long to catch up, as after a pause, is unready meanwhile.

**Test.** `TestANodeThatTrailsTheOthersGivesUpItsLeads` in `internal/cluster/replica`, and `TestANodeThatStaysFarBehindTheOthersIsNotReady` in `internal/serve/httpapi`.
