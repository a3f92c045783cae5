# feeds-2: captures that were imported again with `--hubble-leases` lost their owners

**Found by** a tester, as feeds-2.

**Showed.** After `1.json`, and then `1.json 2.json`, all of the second was final as unattributed. Another tester found it as excerpts-1.

**Cause.** The acquire was a repeat, and the first import's release still ended the lease.

**Fix.** Such leases are terms, and a release that the cluster has between two sightings is renewed at its instant.

**Cost.** One question to the cluster for each address. A renewal that is too late is reported, and counts from the settled time: see [excerpts-1](excerpts-1.md).

**Test.** `TestALongerCaptureRenewsItsLeases` in `test/e2e`.
