# excerpts-15: many logs with no source ports are slow to check

**Found by** a tester, as excerpts-15.

**Showed.** 100 logs of 5,000 rows took 34 s, and 5 s with ports.

**Cause.** Each doubtful pair is read in full.

**Fix.** **Open,** and not tried: it costs only time.

**Test.** `test/known/excerpts/many-portless.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.
