# views-5: a caller that skipped an outage was behind it in long ranges

**Found by** a tester, as views-5.

**Showed.** [web-2](bug-web-2.md) remained for an outage that had ended, over more than 320 s.

**Cause.** An edge's own windows are known only for 32 of them.

**Fix.** The spell itself is read.

**Cost.** A reading for each such spell, up to 64. Beyond those, an edge that spans a spell counts as behind it.

**Test.** `TestACallerThatSkippedAnOutageIsNotBehindIt` in `internal/query`, which fails without the fix.
