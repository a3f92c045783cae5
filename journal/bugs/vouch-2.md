# vouch-2: an import's rival contested what a live source had listed

**Found by** a tester, as vouch-2, in checking the fix of backup-2.

**Showed.** After a restore, a listed lease or route that an import had promised earlier does not count until the import is run again (unattributed, with a notice).

**Cause,** from the tester's reading. A rival has its own workload, so it contests a claim that its lease agreed with.

**Fix.** A lease gets no rival if an awaited source gives the address the same owner throughout. Its listing then vouches for that
owner, or ends both leases with one release. A port's rival stands only while no other copy gives the unvouched route.

**Rejected.** Taking the listed route as vouching for the import's. When the source later removed its own, the import's would hold
alone, though the restore may have lost its removal. The rival comes back then.

**What stays.** Answers warn of the import's route until it is sent again. A lease still gets a rival if the awaited source's began after
the backup's `settled_before`.

**Test.** `TestAListingDecidesWhatAnImportHadPromisedEarlier` in `internal/leases/control`.
