# ferries-4: a new service that has never answered pages for its first rollout

**Found by** a tester, as ferries-4.

**Showed.** A worker's 30 pods were scraped at a closed port. They were unready for 25 s, and the page stayed once they were ready. A new StatefulSet's peers paged as they started.

**Cause.** Since [bugles-12](bugles-12.md), 20 failures in a window open the port of an unready service that has never answered.

**Open.** Undoing that would lose the page of a Service that is switched to unready pods, whose address then has their name and no role. Closing the port again once the pods are ready would lose it if they still refuse.
The judge needs to know which failures were at a virtual IP. `leasemap expected add` ends the page, and `go run ./test/known ferries-4` shows it.
