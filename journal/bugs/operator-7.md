# operator-7: an end that 0.4.1 imported cuts off the renewal that this release imports

**Found by** a tester, as operator-7.

**Showed.** 0.4.1 imported a lease from minute 0 to 60, and this release its renewal from minute 30 to 90. The calls after minute 60 were final as the covering range's, and the import exited with 0.

**Cause.** 0.4.1 stored a row's end as a release, which ends every acquire of its workload. Its importer checked for that, and the check was removed with it.

**Fix.** While a cluster has unsettled time in which such an import may have sent a release, an import asks who holds each of its terms. It stops before its flows at one that a release cuts short, and says where to start the row, as 0.4.1 did. Letting the release spare the renewal was rejected: a row's end and a row of kind `release` were stored alike, and mean different things.

**Cost.** One question for each address with such a term, on upgraded clusters only. A token that can't read checks nothing, and neither is a range checked whose first address has a lease of its own.

**Test.** `TestARenewalThatAnEarlierReleasesEndWouldCutOffStopsItsImport` in `test/e2e`.

It is ended by [the rule for imports](../import-holds-back.md).
