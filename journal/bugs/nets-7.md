# nets-7: a proxy's frequent lookups took its backend's outage

**Found by** a tester, as nets-7.

**Showed.** A refusing proxy called DNS each 5 s, and then exited. Only the DNS server paged.

**Cause.** Each scrape of its metrics had a lookup in its window, so that port seemed to be forwarded, and it had stopped last.

**Fix.** A port with under a third of the busiest one's flows in a window no longer decides when the proxy stopped.

**Rejected.** Ending a port's streak when the proxy's hops change. The lookups build a new one within a minute.

**Cost.** Once two backends of one proxy are dead, each port's refusals may be for either. A proxy whose callers are as quiet as its scraper still has the flows of one whose port and backend were both replaced.

**Test.** `TestAProxysFrequentLookupsDoNotTakeItsBackendsOutage` in `test/e2e`, which fails without the fix.
