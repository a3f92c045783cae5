# rota-5: when DNS died, every backend that nginx finds by name paged

**Found by** a tester, as rota-5.

**Showed.** Two sound services paged beside the DNS server.

**Cause.** Their errors had no backend, and so were their upstreams'. A cause explained only its victims' own outages, and the gateway had none.

**Fix.** An outage in which a middlebox fails [most of its calls](lamps-10.md) to port 53 explains those that began with it, and whose errors all found no backend at that middlebox, unless their service is unready.
The tester proposed any outage of which the middlebox is a victim. That would take the page from one of two backends that die together.

**Test.** `TestOnlyAResolverExplainsErrorsForWhichItsVictimFoundNoBackend`.
