# tides-13: four stalled uploads kept out a gzipped body of 2 to 4 MiB

**Found by** a tester of the fixes of [core-7](core-7.md), as tides-13.

**Showed.** A body of 2.6 MB got 429 if gzipped, and 200 if plain.

**Cause.** With no known length its buffer grew from 2 to 16 MiB, so it counted as a large one.

**Fix.** Such a buffer stops once at 4 MiB.

**Cost.** One more copy of a larger body's first 4 MiB.

**Test.** `TestLargeBodiesThatStallKeepNoUsualOneOut` in `internal/serve/httpapi` now has that body.
