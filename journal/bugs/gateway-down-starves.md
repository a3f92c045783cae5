# gateway-down-starves: with the gateway down, 200 questions a second stopped ingest

**Found by** the first try at an hour of the Kestrel load with a standing outage of the gateway, on three machines of 8 cores.

**Showed.** Ten seconds after the gateway died, each node went from 1.4 cores to 6. Ingest refused for the next 11 minutes, answers trailed by up to 50 s, and the nodes ran short of memory. None died, and the page stayed on.

**Cause.** A middlebox's outage bears on every question, and so do those of the services beyond it. Each question copied and sorted all their victims, and looked each one's names up about eight times, under the lease table's lock.

**Fix.** A question first finds the callers that it may have rows or warnings for: those on its own edges, those whose victims name an asked callee, and middleboxes. It passes over the victims of all others.
Every test of `internal/query` was run once with both ways of drawing, and each pair of results was equal.

**Gain.** The build also had a few other fixes, none of speed. With the same outage the nodes take 1.7 to 3.4 cores, and keep up.

**What is left.** A question still looks at each victim a few times, and takes about 10 ms. An index by caller in the judge's view would end that.

**Test.** `TestAQuestionLaysOutNoVictimOfAGatewayThatCallsOnlyOthers` in `internal/query`. Without the fix a question takes 12 MB beside 5,000 victims.
