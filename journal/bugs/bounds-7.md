# bounds-7: a comparison said that a busy caller had vanished, and nothing else

**Found by** a tester, as bounds-7.

**Showed.** A proxy gained a second callee, and its caller's calls rose from 60 to 1,200. The caller's only change was a vanished edge.

**Cause.** The fix of [web-6](web-6.md) dropped the new pair of any old caller of a proxy, in any comparison, at any rate, and whether or not the proxy still relayed.

**Fix.** The pair is dropped only among the callers of that one proxy, if it relayed nothing in the range, and the caller's rate into it has not changed sharply. All other comparisons list both pairs, as 0.4.0 did.

**Cost.** A comparison of a proxy's callers reads the shards once more.

**Test.** `TestAComparisonShowsWhereAProxysCallersWent` in `internal/query`, which fails without the fix.
