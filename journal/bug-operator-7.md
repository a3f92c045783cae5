# operator-7: an end that 0.4.1 imported cuts off the renewal that this release imports

**Found by** a tester, as operator-7. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Kind: wrong answer in final windows. It has no notice, and no warning if a range covers the address. The import exits with 0.

It breaks I15 and O15 ("a later row may renew a lease at its end or before, in the same file or another"), and B7. It takes plain use across the upgrade. Release 0.4.1 refuses the same second file, and says how to mend it.

With 0.4.1, import a lease of billing from minute 0 to 60, inside a range that is leased to office. Upgrade, and import its renewal from minute 30 to 90, with flows. All the calls should be billing's. Those after minute 60 are final as office → db, and `recompute --to` differs in 120 rows. It showed in 2 of 2 runs, and five of five random lease tables differed from their recomputation too. It passes if this release imports both files.

Release 0.4.1 stored a row's end as a release, which ends every acquire of that workload. Its importer checked for that in `internal/tools/importer/renewals.go`, which is gone, and `checkEnds` in `leases.go` sees only copies of one term. I would have a release that an earlier import stored end only the acquires that were stored before it. Failing that, the table could report such a cut, so that the import stops as before.

Script: `renewal-across-upgrade.py`.

**Test.** Its script in `test/known`, which is expected to fail.
