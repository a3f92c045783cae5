# views-5: a caller that skipped an outage was behind it in long ranges

**Found by** a tester, as views-5.

**Showed.** [web-2](web-2.md) remained for an outage that had ended, over more than 320 s.

**Cause.** An edge's own windows are known only for 32 of them.

**Fix.** The spell itself is read.

The first fix read only 64 spells, and beyond those an edge that spanned one counted as behind it. All are now read, 64 at a time.

**Cost.** A reading for each such spell. With 2,000 of them, on four busy cores, four answers took 5.8, 1.0, 0.9 and 0.7 s, against 1.1, 1.6, 0.8 and 0.4 s. The wrong rows fell from 1,936 to none.

**Test.** `TestACallerThatSkippedAnOutageIsNotBehindIt` and `TestACallerThatSkippedManyOutagesIsBehindNone` in `internal/query`, which fail without the fix.
