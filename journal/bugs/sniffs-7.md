# sniffs-7: beside 1,200 new UDP sockets a second, a server was counted as its client's caller

**Found by** a tester, as sniffs-7.

**Showed.** A push a minute after the client's call was an edge from the server.

**Cause.** All exchanges shared one memory of 25,000 to 50,000.

**Fix.** Those whose ports can't contradict a server's entry have a memory of their own, which costs up to 10 MB.

**Left.** A flood of that kind still pushes them out. Giving none a direction meanwhile was rejected: where clients take ports from 1024 on, half of all UDP would leave the totals.

**Test.** `TestFloodOfUsualExchangesDoesNotMakeAServerItsClientsCaller` in `agent/internal/probe`.
