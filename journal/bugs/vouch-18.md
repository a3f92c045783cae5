# vouch-18: any source ended the trust in restored imports

**Found by** a tester, as vouch-18, in checking the fix of backup-2.

**Showed.** After a restore of a backup with only imports, a new source's `relist` ends their leases, however much later (unattributed, with a notice).

**Cause,** from the tester's reading. `Deferred` never expires, and any first `Relist` counts as coming over.

**Tried.** Comparing `cluster_id` does not do. A sender that has lost its record, or that follows 0.4.0's manual, has none, and sends the
restored cluster the same requests as a new one. Its tenant may have come and gone at an imported address, so sparing the new one leaves a
previous tenant final ([vouch-16](vouch-16.md)). A time limit would be a guess too, since a job may run once a month.

The fix of vouch-16 therefore widens this: any source but an import ends the trust, with or without `relist`. Importing the files again before
that source starts keeps their leases.

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestRestoredImportsCountOnceTheyAreSentAgainWhoeverComesLater` in `internal/leases/control`.
