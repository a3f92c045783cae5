# bounds-16: captures of different times were all held in memory

**Found by** a tester, as bounds-16.

**Showed.** 40 captures that shared no window took 584 MiB, against 133 MiB in 0.4.0.

**Cause.** No capture was finished until all were read, since any two might share a window.

**Fix.** Each capture's connections wait in the temporary file once it is read. They come back one group of shared windows at a time. The 40 take 130 MiB.

Not taken: a first pass for the files' times, since standard input can be read only once.

**Cost.** More room in `$TMPDIR`. Captures that are chained by shared windows, as rotated ones are, are still in memory together.

**Test.** `TestCapturesOfDifferentTimesAreNotInMemoryTogether`, `TestAShelvedCaptureComesBackAsItWas`.
