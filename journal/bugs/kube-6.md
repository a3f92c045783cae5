# kube-6: routes and balancer addresses outlived a lost directory

**Found by** a tester, as kube-6.

**Showed.** A source's `--dir` was lost, and it was retired and started. A route and a load balancer's address that had gone meanwhile still took calls.

**Cause.** Retiring released only `until_released` leases, and the new book knew of nothing to end.

**Fix.** A source that finds the cluster ahead of it asks for a listing (bugs/kube-5.md). That now ends its own routes, also those of a `node:*` front, and nobody else's (bugs/backup-6.md).

**Cost.** As in bugs/kube-5.md.

**Test.** `TestSourceThatLostItsRecordEndsItsOwnRoutesAndLeasesOnly` in `internal/leases/control`.
