# members-2: `nodes replace` believed a node that had not run since its start

**Found by** a tester, as members-2.

**Showed.** The first node in `--to` had been removed, and restarted. The command waited for ever for a node that had joined.

**Cause.** A status was passed over only if it listed the roster without a leader. A node that has not run yet lists no group.

**Fix.** The status must list the roster with a leader.

**Cost.** None.

**Test.** `TestADrainDoesNotBelieveANodeThatIsOutOfTouch` in `cmd/leasemap`, which now has such a node first.
