# probe-10: a living probe was retired, since its address once had another tenant

**Found by** a tester, as probe-10.

**Showed.** A machine took an address whose earlier lease had ended. Its probe was cut off for 60 s, was retired after 25 s, and its 20 calls ended up late, in no total.

**Cause.** `hasDeparted` took the address's last tenant for the machine.

**Fix, cost and test.** Those of [owners-5](owners-5.md): the early retirement is deleted.
