# cords-6: a quiet port's brief outage had no row in a long range

**Found by** a tester, as cords-6.

**Showed.** A port was refused for 90 s beside a busy one, and an answer about 30 minutes had no row.

**Cause.** Ended outages were sought only in the series of the whole relay.

**Fix, cost and test.** Those of [cords-7](cords-7.md).
