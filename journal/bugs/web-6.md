# web-6: pages misled in smaller ways

**Found by** a tester, as web-6.

**Showed.** An outage that had ended was "Failing now". A paused page fetched again when a fold was opened. A ghost drew its pair's real trend. *Why* left out a possible path beside an edge, and called a relay a ghost. A proxy's old callers were new once it stopped relaying. The demo said "confirmed as real" of a ghost that had gone.

**Cause.** Each had its own: the wording ignored the range's end, each fold changed the `limit`, series and the demo went by pair, *why* asked about other kinds of caller only if there was no edge, and an edge that ends at a proxy is another pair.

**Fix.** The title gives the time if the last failure is over 45 s old. The limit grows in steps, and a step ends a pause. An unconfirmed path beside another has no trend. *Why* always lists relays and possible paths. A comparison does not call a proxy's earlier caller new. The demo goes by path.

**Left.** On the proxy's own page, an edge that has just come to end there is unconfirmed until its window settles. A paused page still fetches the rows that it never had, such as a blast radius's ghosts.

**Cost.** *Why* asks one more question.

**Test.** `TestThePageDoesNotMislead` in `internal/serve/web`, whose four stories fail on 0.4.0. `TestAProxysOldCallerIsNotNewOnceItStopsRelaying` in `internal/query` and `TestNarratorTellsGhostsFromNewCallers` in `internal/tools/demo` fail without the fix.
