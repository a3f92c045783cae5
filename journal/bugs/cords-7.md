# cords-7: two ports' outages shared one row, with the later one's times

**Found by** a tester, as cords-7.

**Showed.** Between two gateways, billing's port was down 13 to 10 minutes ago and mail's 4 to 2. billing's answer had mail's times.

**Cause.** A relay's routes were sorted into two rows by their share of failures, and only those sums were dated.

**Fix.** Each route is judged and dated as a pair is. Routes share a row only if their times agree, as far as the gaps between their calls can show.

**Found on the way.** Any pair's two outages passed for one if the good calls between them were few. The worst stretch is now cut at a minute that is too good, beyond chance, to be part of it.

A first version let each quiet route join an outage by its own few failures, so strays made victims. Those routes are now judged together (`TestQuietPortsArePartOfAnOutageOnlyIfTheyFailTogether`).

**Cost.** Up to two more readings of series for a relay with several routes and failures. The recomputation no longer says which routes share a row. It holds each row to the exact sum of some routes, and each route's outage to one row.

**Test.** `TestGeneratedOutagesOfOneRelaysPortsKeepTheirOwnTimesAndVictims` in `test/e2e`, which fails without the fix.
