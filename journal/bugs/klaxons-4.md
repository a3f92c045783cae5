# klaxons-4: a service with no address left had no outage until that settled

**Found by** a tester. Its victim paged in its place for 80 s.

**Cause.** Open windows left out all calls to released addresses.

**Fix.** [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has it, and its cost.

**Test.** `TestAServiceThatHasLostItsAddressesPagesBeforeThatSettles` in `internal/outage`.
