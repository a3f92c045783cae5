# bounds-3: one node with little memory made roomy nodes refuse

**Found by** a tester, as bounds-3.

**Showed.** With one node of six at 150 MiB, three of the five with 2 GiB answered 429 to every blast radius.

**Cause.** A replica that gave up at its own bound sent that as a good reply, so no other replica was tried.

**Fix.** After such a reply the asker puts the question again by a second method, in which a replica that lacks the memory passes, and the search goes on. If all pass, the first reply stands. Passing at once was rejected: where all replicas are small, the refusal would have become a partial answer that blames the network.

**Left.** A roomy node still refuses if every replica of some shard is small.

**Cost.** Such a shard's part takes a second call, of up to 2 s. A question that is too large everywhere is read up to its bound again before it is refused: once if the bound is the asker's, and else by each replica for up to 400 ms. Shards have one more method.

**Test.** `TestAReplicaThatLacksTheMemoryLeavesAQuestionToAnother` in `internal/count/shard`, which fails without the fix. It covers the replica's side; the asker's second call was checked with the tester's script, on six nodes.
