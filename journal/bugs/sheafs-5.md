# sheafs-5: a past edge that ends at a node lost its warning once that node got a probe

**Found by** a tester of [the warning for paths-3](paths-3.md), as sheafs-5.

**Showed.** A final range with calls to a node port had `callee_unprobed`. After the node's probe started, it had the same wrong edge and no warning.

**Cause.** The warning went by whether the machine has a probe now.

**Fix.** It goes by the edge's own windows, and by when the machine's first probe began.

**Cost.** An edge in the very window in which a late probe began warns too. A machine that is no longer leased still gives no warning, which is a part of paths-3.

**Test.** `TestServiceThatMayBeBehindANodeWithNoProbeSaysSoBesideItsCallers` in `agent/cmd/leasemap-agent`. It had wanted the warning to go, and now wants it to stay.
