# awaited-routes: the source that settling waited for got 429 for repeating its routes

**Found by** a reading of the manual against the promises. The first fix of [k-4](k-4.md) caused it.

**Showed.** Once a source's route events took a third of a node's memory, each request that gave a route a later time got 429, and settling stood still.

**Cause.** Every route event was kept for the whole retention, so the choice was a refusal or a crash.

**Fix.** That bound is gone. Once repeats take 4% of the memory, those of fixed time are dropped, but for each source's first and last of a run in which nothing else happened on the port. The last notes the time that it stands for, so a dropped event that is sent again is still a repeat.
Three real nodes with 600 MiB then took 4 million, where one had died after 1.41 million.

A first version began a run at the instant of the event before it. Generated histories showed that this kept a promised route of that instant standing for too long. Dropping repeats on arrival was rejected: a change that comes out of order must end at the next repeat.

**Cost.** A field in a route's record, and a rebuild of the route table at each thinning. A route that was never sent, and lies inside such a run of its own source, gets no `too_late`; it changes nothing. Repeats that come too late are not dropped, and [can fill a node](hulls-3.md).

**Tests.** `TestRestatedRoutesAreTakenAndDoNotFillMemory` in `internal/node`, and `TestThinningChangesNoRouteAndNoRepeatsVerdict` in `internal/leases/lease`, which passed once with 6,000 seeds.
