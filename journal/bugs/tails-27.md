# tails-27: one caller's logged requests spared another's failing TCP relays

**Found by** a tester, as tails-27.

**Showed.** Every call of a job to a TCP port failed behind HAProxy, and nothing paged, since web's HTTP requests to that service were served.

**Cause.** All of a middlebox's lines for a service spared all who were behind it.

**Fix.** [A log vouches only for what it shows](../lost-pages.md#5-a-log-vouches-only-for-what-it-shows).

**Test.** `TestOneCallersLoggedRequestsSpareNoOther` in `internal/outage`.
