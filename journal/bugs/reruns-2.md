# reruns-2: a capture ends the leases of a longer or later one that was imported before (wrong answer)

**Found by** a tester, as reruns-2.

**Showed.** **Promise:** B1; `--hubble-leases` "leases an address from the first to the last event that names it". Plain use: two nodes' captures with no connection in common, one command each, on a live cluster. (The manual advises one command for one stretch of time.) **Got:** 204 of 300 calls to db are final as unattributed if the second lies inside the first; 176 of 200 if it began and ended earlier. Both exit 0 with no note. 2 of 2 each. One command, or the other order, passes. **7dcf193 and 0.4.0:** both have it. The feeds-2 fix covers one order only.

**Cause.** a capture's release (records/set.go:198) has no `Began`, so `findRenewedEnds` never spares it; nor is there a rule for a release inside a term that the cluster has.

**Fix.** A capture's release is left out if the cluster has that workload holding the address past it. The cluster's own end of that lease then ends both.

Left: two such imports that run at the same time, and one whose token can't read leases, which says so.

**Cost.** None: the import had asked about these addresses already.

**Test.** `TestACaptureEndsNoLeaseThatAnotherCarriesOn` in `test/e2e`.

**Since 0.5.0** nothing ends [a lease from a capture](../import-feeds.md#terms) early, and the importer asks nothing, which closes what this left.
