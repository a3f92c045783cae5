# borders-16: an outage that was over went on paging after a failover

**Found by** a tester, as borders-16.

**Showed.** It paged after 23 minutes in which every call succeeded.

**Cause.** The region whose callers had left saw no good call, and an incident goes on while any of its records does.

**Fix.** The merge ends such a record if another region saw the same service's [same ports](lamps-9.md) recover after its last bad call, and six settled minutes have had none. Ending it at once would drop the page of a caller that only backs off, so the page still lasts those minutes.

**Test.** `TestAnOutageEndsOnceAnotherRegionHasSeenItRecoverAndItsOwnCallersHaveLeft` in `test/e2e`.
