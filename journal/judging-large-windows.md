# Judging large windows

## The problem

At [the fleet load](where-the-time-goes.md) a region's window has up to 1.9 million rows. The judge's view was 15 to 137 s old, and its node grew to 12 GiB once windows settled.

The windows of a real run of `leasemap bench --shape fleet --rate 2000000` were saved, with its leases. Ten were then added up into one, with failures drawn anew, which gave that size.
Most of the loss was not in ghosts, as had been thought:

- **The screen gave up on any new path in a settled window, and on any new port.** Rare callers turn up all the time, and a ghost callee answers at another's port. So 13,000 services a window were
  judged in full, and each kept state had its own copy of their paths, at 400 bytes each: 250 to 580 MB for each of 19 windows.
- The screen built every row with its names, and compared those with each path's.
- A tenth to a quarter of making an input was asking the leases whether 40,000 idle services had an address, which only an outage takes note of.
- The newest windows waited for turns with the final ones, on one executor, and then rested for 1.5 s.

## What was changed

The figures are CPU time on a machine with three to six times more runnable threads than cores, so they vary by a third. Each gain is from the profile of its own part.

| Change | Gain |
|---|---|
| A state with no outage is bytes (`outage.Packed`), which one coder both writes and reads | The final state takes 111 MB in place of 642, and a checkpoint copies it. Unpacking and packing cost what the garbage had, so a final step gains nothing by it |
| The screen is a hash table of its own, admits new paths and ports, and takes rows with keys for names | An open window's step fell from 0.85 s to 0.27. In real windows of half the size, 4 to 1,300 services are judged in place of 1,400 to 13,600 |
| Inputs are packed | 31 MB each in place of 73 |
| An idle service's address is looked up when it has an outage | 0.28 s of an input |
| A gateway's callers copy the first one's rows, and each service's rows are sorted in the cache | An input fell from about 1.2 s to 0.8 |
| A chain of large windows keeps states only where a head pass starts | Three in place of 19. That matters when many services have outages, whose states are not packed |
| The head has its own worker, and rests only as long as leaves its view under 3 s old. A recent pass hands over to it | With windows that take 1 s on a simulated clock, the view is never over 3.25 s old |
| Large windows get no whole pass while recent ones keep the chain whole. They are read once for their age, and not at all if a pass takes over 17 s | About 9 reads in 25 s in place of 12 to 19, by arithmetic |
| Sorting and stepping are divided among two to four cores | No CPU. The wait was not measured, since no core was idle |

**What failed.** A sort by keys with rows left in place was no quicker than the two counting sorts, until the rows were gathered in a loop of their own. Keeping the table's index of holders
between two questions saved little, since resolving each address was the cost. Leaving rows out at the shards was not built: with 2% failures every service has some evidence in every window, which adds up over windows, so no
filter without the judge's state is exact.

A test of the kept states found that a chain of over 32 links had always taken its second link for its first, since Go does not order an index and a call in one assignment.

## Measured

`go test ./internal/outage/observe -run XXX -bench Fleet -benchtime 1x` has a million paths, with a new seed each time. 0be40865 and 5f63119b ran in turn, three times each. These are CPU seconds for a window, and all 14 states are kept.

| | Before | After |
|---|---|---|
| Making an open input | 1.13, 1.02, 0.63 | 0.78, 0.57, 0.56 |
| An open step | 0.95, 1.37, 0.84 | 0.34, 0.32, 0.26 |
| A settled step | 6.7, 5.0, 5.7 | 0.45, 0.47, 0.37 |
| A final step | 3.4, 3.5, 3.5 | 2.1, 2.3, 2.0 |
| Heap, in MiB | 5,280, 5,282, 5,275 | 815, 818, 815 |

On the saved windows, old and new gave the same rows, outages and withheld services after each of 11.

Two runs of real programs at 2 million flows a second, whose windows are half the size, had 1.1 and 1.2 GiB of the leader's heap in the judge after four minutes. They say little of the view's age: the machine's load was
135 to 250 on 32 cores, and each worker got a third of one. The median age was 2 to 3 s in the first until windows became final, and 4 to 9 s after that. In the second the lead moved, and it was 3 to 31 s. Neither lasted until its final windows had been checked.

A third, at 1.2 million flows a second and with all the changes, had the same load on the machine. From its second minute to its fourth, none of about 540 answers of `/v1/outages` was stale. Their median age was 1.5 to 1.9 s in each
15 s, and the worst 3.8 s. The judge had 0.9 of a core and 740 MB. A second node also judged in the last minute, and why was not found. Its final windows were not checked either.

## What is left

- **A final window takes 2.7 s, against a goal of 1 s.** It unpacks, copies and packs every path, with three allocations for each.
- **A new leader judges about 22 windows before its first view,** which by arithmetic takes 20 to 40 s. A follower that stayed current would cost a second core.
- A relay that makes no attempt keeps its callers' counts for an hour. The gateway of `--shape fleet` has 460,000 such callers in a region, so by arithmetic its state grows by 500 MB in that time.
- If nothing has become final for 10 minutes, every screened service is judged through 60 windows at once, which at this size takes minutes.
