# reels-7: a log on whole seconds by chance is taken for rounded

**Found by** a tester, as reels-7. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** [The fix of nets-8](bug-nets-8.md) goes by an import's first and last times alone.

**Left to try.** Record each import's precision as its file wrote it.

**Test.** Its script in `test/known`, which is expected to fail.
