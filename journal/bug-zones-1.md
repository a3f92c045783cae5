# zones-1

**Found by** a tester, as zones-1. It is open, and no fix has been tried.

**Showed.** Drains in two zones, of which one waits for a full disk, leave two of a group's three votes in one zone. If that is lost, the group stops (hang, or lost data if the zone stays away).

**Cause,** by reading. `surplusVoter` chooses which voter goes without regard to zones.

**Test.** Its script in `test/known`, which is expected to fail.
