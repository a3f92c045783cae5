# pods-7: a static source marked another map's history late

**Found by** a tester, as pods-7.

**Showed.** A static source was pointed at a running map. Its final windows got `lease_too_late`.

**Cause.** A listing repeats the first acquire of a lease that gives way, so as not to end another source's.

**Fix.** A static source renews every lease as it starts, so the old time protects nothing then. At a map that does not know it, it begins where that has settled. So do any source's routes.

**Cost.** The Kubernetes source still repeats the first acquire of a load balancer's or outside address, and so marks such a map's history. A later one could take the address from its true owner, which is worse.

**Test.** `TestStaticSourceClaimsNoHistoryOfAMapThatItIsPointedAt`. Each fails without the fix.
