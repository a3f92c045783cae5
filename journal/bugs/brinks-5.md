# brinks-5: short-lived names ran nodes out of memory

**Found by** a tester, as brinks-5.

**Showed.** 1.2 million jobs were each scraped once in two weeks, and a node of 2 GiB died. Nodes now take 0.7 GiB at most.

**Cause.** The judge kept every called service for 35 days, and walked them all in each window.

**Fix.** [It forgets the idlest](../bounds-of-the-judge.md#names) beyond 50,000.

**Cost.** One that is forgotten and then dead at its next call only warns.

**Test.** `TestIdleServicesWithNoAddressAreForgottenFirst` in `internal/outage/observe`.
