# ledger-7: a gateway's route to a front hid its callers from the backend

**Found by** a tester, as ledger-7.

**Showed.** Every relay failed. The backend's answer lacked the caller, and the caller's showed a healthy edge to the front.

**Cause.** The edge ends at the front, and its relays are seen at the backend. Nothing joined the two.

**Fix.** Such an edge's caller is a possible caller of the front's targets, and is behind the middlebox's relays to them. No edge changes.

**Cost.** None that was measured.

**Test.** `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
