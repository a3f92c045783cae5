# probe-27: DNS queries that drew a port again were not counted

**Found by** a tester, as probe-27.

**Showed.** 5,000 unanswered queries in 4 s were final as 4,612, the number of distinct ports. By the same rule, a socket's second query could go unanswered and not show.

**Cause.** The rules copied one datagram for each pair of sockets in a sweep. A packet does not show whether its socket is new.

**Fix.** Every DNS query is copied, and is a call of its own, which its id matches to its answer. One that is sent again while it waits counts once. Counting only the unanswered ones was rejected, since a busy socket that loses a few would look as if most failed.

**Cost.** Two more copies and one more flow for each further query of a socket. A look-up of both A and AAAA is now two flows.

**Test.** `TestEachQueryOfASocketIsACall`.
