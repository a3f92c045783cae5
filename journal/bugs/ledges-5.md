# ledges-5: a whole reply that ended in a reset was an error

**Found by** a tester, as ledges-5, before the change was released.

**Showed.** With no buffering and a slow client, up to 91 of 150 whole replies were errors, and the sound service paged.

**Cause.** nginx reads once more while the reply waits, logs `recv() failed`, and delivers it. A [true break by a reset](couriers-6.md) has the same two lines.

**Fix.** The answer claims neither: a failed read makes the request interrupted, which warns. An early close and a timeout are still errors.

The printed format now has the reply's stated and received lengths, which tell the two apart. `$request_completion` alone does not: it is `OK` for both.

**What stays.** If replies are chunked, or the format lacks those lengths, a backend that breaks them off only by resets does not page. In 0.6.0 it did not even warn.

**Tests.** `TestNginxBlamesTheServerThatMadeTheStatus` and `TestAResetThatIsToldAfterItsRequestIsNoError`.
