# bounds-8: a blast radius listed a gateway for calls that it never made

**Found by** a tester, as bounds-8.

**Showed.** A service that had called 24 others through a gateway began to call them directly. For 3 of them the radius had the gateway as a quiet caller, and its other callers as possible.

**Cause.** A gateway's earlier relays are its own calls unless an earlier edge went on by them. A shard left out the earlier ways of each pair that still had an edge there, so the result depended on the hash.

**Fix.** For the whole graph, a shard also lists the ways through middleboxes that a pair has left. Quiet callers are the same, since the asker drops the pairs that have an edge in any shard.

**Cost.** A search among the range's edges for each earlier way through a middlebox.

**Test.** `TestTheGraphListsAWayThroughAGatewayThatItsCallerHasLeft` in `internal/count/shard`, which fails without the fix.
