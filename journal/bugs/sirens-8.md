# sirens-8: a quiet port's outage depended on the range

**Found by** a tester, as sirens-8.

**Showed.** A port between two gateways, called each 10 s, had been refused for 3 minutes. Ranges of 30 s and of an hour had no row. In others, a healthy port's caller was hit for one failure 8 minutes earlier.

**Cause.** A route was kept apart only if its last 30 s, or the whole range, were conclusive. Otherwise the whole relay was judged, with every route behind it that had a failure in the range.

**Fix.** Each route is weighed as a pair is, on evidence that does not depend on the range. A caller is behind a row only if its route failed in that row's spell.

**Cost.** Routes are read from a relay's first failure on, and not its fourth. A route with a few recent failures takes up to two more readings.

**Test.** `TestGeneratedQuietAndPartialOutagesOfAPortHaveTheSameVictimsInEveryRange` in `test/e2e`. All its 10 incidents fail without the fix.
