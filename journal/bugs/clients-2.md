# clients-2: an interrupted import of flows lost its hold after 5 minutes

**Found by** a tester, as clients-2.

**Showed.** An import of 1,000,000 flows with no lease events was interrupted on a live cluster. 5 minutes later its window was final with 20,000, and the rerun's other flows were late.

**Cause.** Only its lease source never expired, and it had none. Its flow sources were passed over like stuck probes.

**Fix.** A flow log knows an import's sources by their names and run. It awaits them and their missing `seq`s until they end or are retired, and leaves them out of shared faults. An import says `last` only when each batch has a fate, so what is missing then is passed over at once, with its notice.

**Rejected.** A lease source for every import. One with only the token for flows can't send it.

**Cost.** An import that is abandoned holds finality until its sources are retired, as one with leases always did. That goes for any sender that takes such a name and run.

**Test.** `TestAnInterruptedImportIsAwaitedUntilItIsFinished` and `TestAnImportWithARefusedBatchEndsAtOnce` in `internal/ingest/flowlog`.
