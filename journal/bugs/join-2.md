# join-2: a delayed heartbeat revived an ended lease source

**Found by** a tester, as join-2.

**Showed.** A heartbeat waited in a paused node, while the source sent `last` with no statement. The heartbeat then brought it back, and nothing settled again.

**Cause.** Any statement past the last one counted as a return.

**Fix.** A request of a run that has ended is a repeat, unless it goes past that run's end. Runs that died end with the next that says `last`: the generated histories found, at seed 562, that a heartbeat of one still revived the source. A source is remembered by 16 runs, and a request that goes no further than the forgotten ones is judged by its times (seed 6372). With no run, and after a `last` that stated nothing, a statement must pass the source's newest time, or come with a `clock` that is in time.

**Rejected.** Counting only a statement past the ended progress. That would have kept [clients-12](clients-12.md).

**Cost.** A sender with no run, no clock and no statement in its `last` is awaited again only once it passes its newest time. A delayed heartbeat of such a sender that states more than that still brings it back, since a real return looks the same.

**Then.** The delayed copy of a `relist` with no `run` is the very request of a sender that has come back with no record. Ignoring it would leave previous tenants in force, so it is refused, by the rule of [join-1](join-1.md). Its `clock` is compared with the sender's own earlier ones, so a slow clock does no harm. The agents send one. `relist` and `cluster_id` are new in this release, so no older program is affected.

**Test.** `TestARelistThatCannotBeToldFromItsCopyIsRefused`, `TestADelayedHeartbeatDoesNotBringBackAnEndedLeaseSource` and `TestProgressWaitsForAllThatASoundLeaseSourceOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/leases/control`.

**Checked.** A second tester confirmed that the original script without runs is wrong: it demands 200 for the delayed copy. Its replacement checks the same outcome, but takes any error where it should take only 400.
