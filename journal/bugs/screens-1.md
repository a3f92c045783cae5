# screens-1: strays hid a brief outage in the list of all edges

**Found by** a tester of the map, as screens-1.

**Showed.** A service was down for 30 s of an hour, and one call in 500 failed anyway. Its own answer had the outage, and the list of all edges had no row.

**Cause.** To save work, that list read a pair's series only if its sums already suggested an outage.

**Fix.** It reads them as any other answer does. Those pairs only come first.

**Left.** One reading holds 2,912 series. A row is about its pair's latest outage, and a range that ends earlier gives the one before.

**Cost.** One more reading for that list, if any pair that is well now has five failures. It has not been measured at the full load.

**Test.** `TestAnOutageThatIsOverKeepsItsTimesAndVictimsInAnyRangeWhateverStraysFollow` in `internal/query`, which fails without the fix.
