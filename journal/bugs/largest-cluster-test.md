# The largest cluster's source collected garbage without pause

**Found by** `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests`, which timed out in three CI runs and twice went over its memory.

**Showed.** With 150,000 pods, a restart used 227 and 296 s of CPU in two runs. The second took 74 s and peaked at 389 MiB, where the manifest requested 384.

**Cause.** It was the product's. The soft memory limit of 300 MiB left the heap a goal of 257 MB, and a restart has about 235 MB live: the book beside a whole list. Each list makes over 4 GB of garbage, so the collector ran about 400 times.
Where it fell behind, the runtime let the heap grow past the limit. [pods-6](pods-6-in-0.5.0.md) and [pods-7](pods-7-in-0.5.0.md) had no part in it.

**Tried,** after a loaded book was made to share the texts that its records repeat. Each line is a first start and a restart, on 32 cores with a load average of 50 to 350.

| Limit | Threads | Peak MiB | The restart's CPU |
|---|---|---|---|
| 300 | 4 | 362, 392 | 120 s |
| 330 | 4 | 371, 406 | 108 s |
| 336 | 32 | 443, 367; 368, 367 | 113 s; 115 s |
| 384 | 32 | 424, 397; 395, 397 | 102 s; 96 s |

Fewer threads were a wrong guess, since the collector then falls behind sooner. No limit kept the peak under 384.

**Fix.** The limit is 384 MiB, and the manifest requests 512. The work that was set aside had also raised both, to 320 and 448.

**Cost.** 128 MiB more are requested, and the test reads its bound from the manifest. A further run at 384 still missed the test's two minutes, as the load average passed 350, and so did one at 250.

**Test.** That one. No test counts the collections.
