# couriers-2: an hour after a backend's last answer, its errors left it

**Found by** a tester, as couriers-2, before the change was released.

**Showed.** A sound service of the same upstream, or the gateway, became the root. So it did at once after a quiet weekend, or when a long WebSocket closed.

**Cause.** An answer too old to check counted as a change of hands. And a request's start replaced a later answer.

**Fix.** [Only a second owner is a change of hands](../unanswered-calls.md#the-rule). The last hour is still checked. The later answer stands, unless it is over a minute after the line's end.

**Test.** `TestADeadBackendKeepsItsErrorsUntilAnotherHasItsAddress` and `TestOnlyABackendsOwnReplyIsItsAnswerAndTheLatestStands`.
