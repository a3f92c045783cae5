# k-24: two lease senders under one name vouched for each other

**Found by** a reading of the manual, as k-24, and then shown by a tester.

**Showed.** Two senders with runs of their own and no `instance` shared a name. One's progress settled the other's time, and a previous tenant became final.

**Cause.** A source's progress is that of its furthest run.

**Fix.** For a minute after an earlier run is heard beside a later one, each run holds settling at its own progress, until it says `last` or has been quiet for a minute.

**Rejected.** Refusing one as a rival. A killed run's delayed request would then be refused with its events, and warn of a second sender.

**Cost.** Such a delayed request holds settling for up to a minute. Senders that name neither `run` nor `instance` are the same requests as one sender, and one that is quiet for over a minute is the same as one that has died.

**Test.** `TestNeitherOfTwoRunsAtWorkSettlesTheOthersTime` in `internal/leases/control`.

## Two fleets that lease one address with plain acquires

The same tester showed that each fleet's acquire ends the other's lease, with no notice. The owner can't be put right.

West acquires an address at 0 s, east acquires it at 10 s, and both state progress past 20 s. In one history the address moved from west to east, whose acquire is all that a plain lease needs to end. In the other the fleets overlap, and west releases it at 50 s. The window at 10 s settles on the same requests in both. Leaving every such handover to nobody would take the owner from all fleets that hand addresses on without releases.

West's release does tell the two apart, afterwards. As its time becomes fixed, the overlap gets the notice `overlapping_leases` and raises the alert for conflicts, so the missing network is found at the first such release. It changes no owner even if it comes in time, or final windows would depend on the order of arrival. The code is not `conflicting_leases`, which promises that the address has no owner.

That takes a pass over the events in memory for each window that is fixed, if they are of several sources: 60 to 71 ms for 2.1 million events with 17,500 releases in the window, on a busy machine. An overlap whose start has been archived gets no notice. The test is `TestAReleaseRevealsThatTwoSourcesHeldOneAddress` in `internal/leases/control`.

A sender records the missing fact with `until_released`, with claims, or with a network. The agents do.
