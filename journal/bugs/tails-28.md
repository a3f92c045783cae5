# tails-28: HAProxy's TCP lines gave `flows_lost`, and stopped the reader

**Found by** a tester, as tails-28.

**Showed.** Each window with a TCP connection had the notice.

**Cause.** Five counts of connections passed for the five timers of HTTP.

**Fix.** A line with three timers and a state of two letters is a connection's. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestLines`.
