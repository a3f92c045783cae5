# old-17: a node's death gave away time that was in doubt

**Found by** a reading, as old-17.

**Showed.** Two live pods had one address. When the older one's node died, the newer got up to 95 s.

**Cause.** Doubt about a pod ended it at its rival's start, however long both had been alive.

**Fix.** A tenancy records when it was last trusted, and the rival's sole claim begins when the doubt does.

**Cost.** A new pod at a dead node's address is unattributed until that node is marked `Unknown`.

**Test.** `TestSharedAddressStaysInDoubtUpToANodesDeath` in `agent/internal/kube`, which the code without the fix does not pass.
