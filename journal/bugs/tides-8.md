# tides-8: retiring a crashed program gave its unsent time to a range

**Found by** a tester, as tides-8.

**Showed.** The program came back and listed. A range had the calls of a tenant that had come and gone.

**Cause.** As in [heirs-5](heirs-5.md), only a source that had not stopped got the doubt.

**Fix.** That bug's.

**Cost.** That bug's.

**Test.** `TestNoRestartGivesATenantsTimeToWhatStoodBehindIt` in `internal/leases/control`.
