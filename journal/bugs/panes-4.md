# panes-4: an edge's split by region left out requests

**Found by** a tester, as panes-4.

**Showed.** A caller sent 5 requests a second from east, and 45 from west on old connections. Its row said "east 100%, west → east 0%".

**Cause.** A row's regions had only flows.

**Fix.** Those of an edge or a relay have `requests` too. The map and the commands give shares of requests if every part has some, and no shares if the parts have no count in common.

**Test.** `TestAnEdgesRegionsHaveItsRequests` in `internal/query`.
