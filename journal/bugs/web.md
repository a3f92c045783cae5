# Bugs in the web map

## views-10: the search read a host's name as AM, and a number as an offset

**Found by** a tester, as views-10.

**Showed.** `14:00:00 am-prod-3` was 02:00. It came with the fix of [web-5](web.md#web-5-a-pasted-log-line-was-looked-up-at-the-wrong-instant), which also still dropped dates before some separators.

**Cause.** The new forms were too loose.

**Fix.** AM and PM stand alone, and an offset of whole hours follows with no space. More dates, `GMT+2` and `p.m.` are refused.

**Cost.** None.

**Test.** Cases of `TestThePageNamesTheRightParty` in `internal/serve/web`, which fail without the fix.

## web-1: a dead service whose proxy refused its callers had no victims

**Found by** a tester, as web-1.

**Showed.** `pay`'s page had nothing red while every call to its proxy failed.

**Cause.** A proxy that relays nothing is not followed, so the failing edges ended at the proxy, and no question about `pay` read them.

**Fix.** Failures at a proxy are listed, as at a front, for the service that it led to last before them. A caller that is known to pass through the proxy is confirmed at once. Gateways are left out: their routed calls are followed even when they fail, and the rest may be for any backend.

**Cost.** One more reading for a callee behind a proxy at which some edge stopped. After an hour without a relay, the rows are only on the proxy's own page.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix. `TestThePageNamesTheRightParty` in `internal/serve/web` shows it in a browser.

## web-2: a caller that made no call during the outage was listed as hit

**Found by** a tester, as web-2.

**Showed.** `cron`, which had last called half an hour before, was red over an hour's range.

**Cause.** `behind` took every edge of the range that used the relay. The page and the command also marked an edge by its `via` alone.

**Fix.** `behind` has only the edges with flows in the relay's latest spell, which is now found first, and both displays go by it. The column of a hit caller says that its time is the relay's.

**Cost.** Spells are searched for every failing relay that carries an edge, and not only for the rows shown. [views-5](answers.md#views-5-a-caller-that-skipped-an-outage-was-behind-it-in-long-ranges) completes it for outages that have ended.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix. `TestThePageNamesTheRightParty` in `internal/serve/web` shows it in a browser.

## web-4: "failing now" depended on the range's length

**Found by** a tester, as web-4.

**Showed.** A caller with one call each 10 s, all failing for a minute, was failing over 5 minutes and not over an hour.

**Cause.** Under five recent failures counted only if the whole range was at 5% too.

**Fix.** `ongoing` goes by the last 30 s alone.

**Cost.** A caller whose only call of the last 30 s failed is failing now over any range, as it mostly was over 5 minutes. One with no call in those 30 s is still listed as having failed earlier, with "no flows lately": nothing shows that it is failing now.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## web-5: a pasted log line was looked up at the wrong instant

**Found by** a tester, as web-5.

**Showed.** `3:43:45 PM`, `EST`, `-05` and dates such as `06.01.2027` were read as other times.

**Cause.** The search took the first time that it knew, and ignored what stood around it.

**Fix.** It reads AM and PM, offsets of whole hours and `Jan 6, 2027`. It refuses a zone's name and a date that it can't read, and says how to write the time.

**Cost.** Those lines need editing.

**Test.** `TestThePageNamesTheRightParty` in `internal/serve/web`, which fails without the fix.

## web-6: pages misled in smaller ways

**Found by** a tester, as web-6.

**Showed.** An outage that had ended was "Failing now". A paused page fetched again when a fold was opened. A ghost drew its pair's real trend. *Why* left out a possible path beside an edge, and called a relay a ghost. A proxy's old callers were new once it stopped relaying. The demo said "confirmed as real" of a ghost that had gone.

**Cause.** Each had its own: the wording ignored the range's end, each fold changed the `limit`, series and the demo went by pair, *why* asked about other kinds of caller only if there was no edge, and an edge that ends at a proxy is another pair.

**Fix.** The title gives the time if the last failure is over 45 s old. The limit grows in steps, and a step ends a pause. An unconfirmed path beside another has no trend. *Why* always lists relays and possible paths. A comparison does not call a proxy's earlier caller new. The demo goes by path.

**Left.** On the proxy's own page, an edge that has just come to end there is unconfirmed until its window settles. A paused page still fetches the rows that it never had, such as a blast radius's ghosts.

**Cost.** *Why* asks one more question.

**Test.** `TestThePageDoesNotMislead` in `internal/serve/web`, whose four stories fail on 0.4.0. `TestAProxysOldCallerIsNotNewOnceItStopsRelaying` in `internal/query` and `TestNarratorTellsGhostsFromNewCallers` in `internal/tools/demo` fail without the fix.
