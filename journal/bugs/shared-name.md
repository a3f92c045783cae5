# shared-name: an import made a lease source impossible to retire

**Found by** a reading of the code, as its ninth lead.

**Showed.** An import request named a lease source as its `source`, and finished. Retiring that source was then reported as done, and it stayed active.

**Cause.** An order went to the imports if they had ever had the name, and otherwise to the lease sources.

**Fix.** Retiring a name ends both. Requiring a prefix for imports was rejected: lease sources may have it too, and programs that use the API would break.

**Cost.** None.

**Test.** `TestALeaseSourceIsRetiredThoughAnImportHasHadItsName` in `internal/leases/control`.
