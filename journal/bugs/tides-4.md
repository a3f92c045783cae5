# tides-4: a lease request of under 5,000 records never shrank

**Found by** a tester, as tides-4.

**Showed.** A static source with 2,500 lines stored nothing in 150 s on a link of 320 kbit/s, and nothing settled.

**Cause.** Only a request of over half a chunk counted as large, and the agents send 2,500 addresses at a time.

**Fix.** Any request that fails slowly halves the chunks until they are smaller than it, down to 312 records.

**Cost.** An outage can shrink them too. They grow again with each full one that is answered at once.

**Test.** `TestARequestThatFailsSlowlyShrinksThoughItIsNoFullChunk` in `client`.
