# lamps-4: one copy down pages behind a gateway with two routed ports

**Found by** a tester, as lamps-4.

**Showed.** The gateway tried the dead copy once for each new call, and then used pooled connections. Its log showed every request served.

**Cause.** That is the cost of [bugles-14](bugles-14.md). The counts of lines have no port, so the judge sees the same in both.

**Open.** The missed page was worse. A fix needs lines counted by port. `go run ./test/known lamps-4` shows it.
