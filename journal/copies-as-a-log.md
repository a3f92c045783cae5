# A copy of another region's leases is a log

## The problem

[The first design](copied-leases.md) kept its cursor in the control leader's memory, and stated progress only when a whole round ended. With 1.75 million leases, a new leader
took 44 to 97 s to list every peer again, and after a burst or a cut any error began the round anew, so that a starved follower never caught up. Each page rebuilt and sorted the
map of all changed addresses. None of 478 answers in that time said that anything was amiss: the copy's progress is held against the slack of 100 s, like a scheduler's.

## The rules

1. **The cursor is logged in the entry that has its page's last claims,** and lasts as long as the source's epoch. A new follower goes on with that epoch.
2. **Pages come in the order of the peer's control log.** An address is sent from the time from which its new record counts. A page states the least such time of the records that
   still wait, or the peer's own progress if that is less.
3. **A copy is as old as the last page that left nothing waiting.** At 4 s by control's clock, which may trail by 1 s, its source is awaited and answers name it. Progress can't serve for
   this, since a healthy copy of a scheduler that states nothing is 100 s behind.
4. **A peer that awaits some of its sources says where they may lease, and how far the rest have got.** That raises the time from which the copy's scope counts everywhere else.

## Options

| Question | Tried or weighed | Choice |
|---|---|---|
| Where the cursor is logged | In the entry that marks the peer's watermarks, which needs no new field. But progress would be logged before its cursor, and a new follower that read from a lagging replica could take back an owner that had been called complete | With the claims |
| How an old leader is fenced | A new epoch, which needs a listing | A request with a revision that is greater by a random amount, and then a reading of the log. Revisions were ordered already |
| Tenures as of the page's position, or the newest | The former is a true log, but the archive can't be read at an old position, and a lease that began and ended in the backlog would cost two claims | The newest |
| One entry or cut with more addresses than a page | An offset into the entry, which a cut would move | The addresses in order, after the last one sent |
| Which cuts to read | All since the cursor, as before, which sends every ended lease twice | Only if one has taken a record that the follower has not had. A node that has restarted does not know, and reads them |
| What a listing leaves out | The follower used to take those addresses as unowned, which needs every page in one process's memory | It asks for them by address. A leader that takes over in a listing so asks again for what the last one copied |
| Progress for each source | A source in each region for each of the peer's: sixty epochs, and an owner that one source takes from another belongs to neither | One source, whose scope already had a start for each prefix |
| When the peer names a source | Once it passes that over. But the follower passes the copy over at the same moment, and if it is first it parks three minutes of all calls | Once it is awaited, after 6 s |

A copy that is passed over still holds the fixed time to the rest's progress while that keeps up. Without that, each window of every address was in doubt just as it was fixed.

## Busy addresses

Claims had no checkpoints, since a revision may reach back, and an ended claim may have displaced another for good. A copy displaces nothing. So an address that has only copies
gets checkpoints wherever the order of time and the order of arrival agree, and a revision that reaches back drops those after it. Other claims [have since got them too](turns.md#between-regions). Reading the last second of 400 turns took 831 records, and now takes at most 12.

## Measured

Two regions of three processes, with two threads each and no delay between them, and 500,000 claims with labels of Kubernetes' sizes. Both builds ran side by side on 32 cores at a load of 80 to 300, so trust
the CPU-seconds over the waits. Each figure is one run. The rules were not measured one by one, nor at 1.75 million leases.

| | Before | After |
|---|---|---|
| Joining | 28.9 and 24.2 s | 21.8 and 20.0 s |
| The exporters' CPU for that | 10.4 and 10.0 s | 4.7 and 4.6 s |
| A lease that is made 3 s after the follower's control leader is killed arrives in | 25.5 and 15.9 s | 0.4 and 0.2 s |
| The exporters' and the new leader's CPU for that | 21.3 and 18.0 s | 0.0 and 0.1 s |
| After a burst of 500,000 revisions, the last arrives in | 3.2 s (sent in 53 s) | 0.4 s (sent in 26 s) |
| The followers' CPU for that | 23.0 s | 20.0 s |
| The same with the followers paused throughout, from when they resume | 8.6 s | 5.3 s |
| The followers' CPU for that | 10.7 s | **15.8 s** |
| The followers' CPU for each event, as 300 addresses change hands three times a second, after 20 and 160 s | 307 and 1,019 µs | 214 and 207 µs |

A backlog costs more CPU than it did. The likely reason is that an address which changed three times in it is now in three pages, and was in one. That is the price of progress on each page.

## Fault runs

`TestPromisesHoldAcrossRegions` ran four times with these rules.

| Tree | Result |
|---|---|
| With the old checker | Failed, thousands of times, from the first window. A scope's prefixes had just become reserved, which that checker did not know, so two of the test's own sources conflicted |
| With the outages' stage and its new checker, both unfinished | Failed on outages and their victims, and on single failed calls that stayed at a proxy. No promise about owners, parking or awaited sources broke |
| With the old checker, and reserving switched off in the product, to see these rules alone | Passed |
| With the stage and its checker as they were later mended | Passed |

## Tests

`TestCopyEndsWithEveryOwnerAndRouteOfItsRegion` now also replaces the follower between pages, lets the old one go on, delivers lost requests late, reads from a replica that is behind, retires a source
and restores either region. After each page of a backlog, the owners before the stated progress must be the peer's. `TestASilentSchedulerPutsOnlyItsOwnScopeInDoubtInOtherRegions` runs two control cores against
the schedulers' own progress.

Of fourteen planted faults, twelve fail a test. Four of those at first did not, and the tests were made stricter. Two still pass: a fence of one revision in place of a random jump, and keeping the fence after an
unanswered request. In these histories the late request then repeats what its successor sends.

## Left as it was

- A page of a backlog looks once at every record that still waits, to find its progress. A page of a retirement looks at all that is in memory.
- A follower that has fallen behind the archive states no progress until it has read those cuts, though its cursor moves with each page.
- New leases wait behind a listing, which only a join, a restore or a change of ranges begins.
- Routes and roles have no scope, so all of a region's middleboxes are in doubt while one of its sources is silent.
