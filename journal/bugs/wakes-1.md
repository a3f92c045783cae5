# wakes-1: a retired program that returned while another source was away lost its owners

**Found by** a tester, as wakes-1. Release 0.6.0 passes the form in which nobody is passed over.

**Showed.** The program's callers were unattributed for as long as the other source stayed away, and became final so.

**Cause.** `retired_plain` is withheld while another source may yet have ended a lease or route. The Go client lists only on that, so the cluster had nothing to renew, and the program's progress counted meanwhile.

**Fix.** From cluster version 9 on, such a sender must list as it returns, as after a restart. If the other source's scope has its addresses, the renewals wait for that one, and then count for all the time that was in doubt. See [what a retirement does](../retirement.md).

**Test.** `TestARetiredProgramBringsBackItsLeasesWhileAnotherSourceIsAway` and `TestARenewalThatWaitedForAnotherSourceCountsInTheTimeThatWasInDoubt` in `internal/leases/control`.
