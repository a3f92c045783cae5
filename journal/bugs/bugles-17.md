# bugles-17: a deleted Service's failed calls did not page

**Found by** a tester, as bugles-17.

**Showed.** Its callers went on dialling its address, and there was only a warning for `(unattributed)`.

**Cause.** The calls were counted for the address's last owner, but at the Service's port, which differed from the pods' and so had never answered.

**Fix.** A released address's port is presumed open once a known caller that fails there has clearly stopped getting through. One that had the role `front` still does not page ([ferries-5](ferries-5.md)).

**Test.** `TestCallsThatAVirtualIPRejectsMakeAnOutageThoughItsPortWasNeverSeenToAnswer` in `internal/outage/observe`.
