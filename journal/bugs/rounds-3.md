# rounds-3: leases export lacked the role of a middlebox with no address in its range

**Found by** a tester, as rounds-3.

**Showed.** A proxy had been scaled to nothing, or had only a possible claim. The cluster followed its route, `recompute --claims` did not, and it failed.

**Cause.** An export had only tenures, and a role lasts from its first lease on.

**Fix.** Its first page has a claim for each role, in the form in which regions copy roles, with an id that begins `role:`.

**Test.** `TestARecordHasTheRoleOfAMiddleboxThatHasNoAddressInItsRange` in `internal/region`.
