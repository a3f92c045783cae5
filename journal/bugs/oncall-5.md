# oncall-5: a redeploy's ghosts paged for a healthy service

**Found by** a tester, as oncall-5.

**Showed.** Each new pod of a dead service took the address of a healthy one's, and each lease came 60 s late. The healthy service had a failing series throughout.

**Cause.** The rule's wait outlasts one late lease, and not a series of them.

**Fix.** The rules leave out a series whose start is under 2 minutes old and has moved on in the last minute, as each late lease makes it.

**Not possible in one answer.** A fresh outage and a ghost's failures both lie only in open windows.

**Cost.** An outage whose start is corrected in its first 2 minutes pages later. The live answer still has the ghost's failures, in open windows, until their lease comes.

**Test.** "a series of ghosts pages nobody" in `deploy/prometheus/rules_test.yaml`, which fails without the fix.
