# bounds-12: a client that shut its sending side got 503

**Found by** a tester, as bounds-12.

**Showed.** Questions sent as `nc -N` and `socat` send them were refused at once as too slow, 5 times in 15.

**Cause.** Go ends a request's context at the end of its input, and that was taken for the asker having left.

**Fix.** An end within 250 ms of the request is ignored for good, and only a later one stops the question. Ignoring it for the first second only was rejected, since a slower question would still be refused.

**Left.** A client that shuts its sending side later, while its question is being read, still gets the 503. A server can't tell it from one that has left.

**Cost.** A question whose asker does leave in those 250 ms runs to its end, or to its 18 s.

**Test.** `TestAClientThatShutsItsSendingSideIsAnswered` and `TestOnlyAClientThatClosesLaterHasLeft` in `internal/serve/httpapi`. Both fail without the fix.
