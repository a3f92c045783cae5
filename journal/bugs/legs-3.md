# legs-3: a rare lookup hid a proxy's dead backend

**Found by** a tester, as legs-3.

**Showed.** A proxy failed at a released address each second, and called DNS each 10 minutes. Its callers were stranded for 5 minutes and well for 5, by turns.

**Cause.** The leg had one last good flow, to any service. Only the services of the last 32 final windows could be set aside.

**Fix.** While a proxy fails at addresses with no owner, each of its relays has its own last flow. The latest one that had kept up is the backend. A single window no longer makes a service a new backend.

**Cost.** Up to two more times to judge for each such relay. A service that is first reached after the stop may be a [new backend](sirens-1.md), so a proxy's first lookup of the day still ends the page. It gets [a warning](cords-5.md) if the backend has no address.

**Test.** `TestGeneratedOutagesLastWhileCallersGiveUpAndLookupsEnd` in `test/e2e`, which fails without the fix.
