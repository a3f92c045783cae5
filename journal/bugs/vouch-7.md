# vouch-7: sending a busy address's leases again stopped the control log

**Found by** a tester, as vouch-7, in checking the fix of backup-2, which caused it.

**Showed.** After a restore, importing 5,000 leases of one address again held heartbeats for 93 s.

**Cause.** `Vouch` read, sorted and resolved the whole address for each tenant.

**Fix.** `lifts` reads each address once for a batch.

**Cost.** None.

**Test.** `TestVouchingForManyTenantsReadsTheirAddressOnce` in `internal/leases/control`.
