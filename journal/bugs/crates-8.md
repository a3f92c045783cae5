# crates-8: an announced probe whose feed lags is taken for its own predecessor

**Found by** a tester of [the fix of laps-4](laps-4.md), as crates-8. That fix caused it for lags of 2 to 10 s. It is open.

**Showed.** A Go probe started as it was due, with flows that were 3 s old, and closed after 10 s. Its source stayed `declared`.

**Cause.** It watches from its first flow, which is before the announced time.

**Why it stays.** A predecessor that was cut off for its first 3 s sends the same requests. Taking that for the announced run made windows final without their flows and with no notice, which is worse.

**Cost.** Windows wait for `silence`, and then get `sources_silent` until the source is retired. Announcing the time that it watches from avoids it.

**Test.** Its script in `test/known` is expected to fail.

**What a fix needs.** The requests would have to say when their process started, apart from what it watches. That is a new version of the batch format, whose flags are all in use, and of a run's stored state. It was not tried.
