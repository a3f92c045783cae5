# Runs of the fault test

[Promises](../docs/promises.md) has the rules and the commands. This is what the long runs found.

## Release 0.2.0, on separate machines

Each node had a 4-core VM, with TLS, `--slack 6s` and `--close-delay 3s`. The checker ran with `-to` and `-heavy`. Five nodes also took 2.5 million flows a second from `leasemap simulate`, and the final total equalled all that was acknowledged. The faults, often at the control leader, were power cuts of one node and of all, kills, pauses, full and one-way partitions, packet loss, a clock 2 minutes off, and slow, full, old and empty disks.

| Commit | Nodes | Minutes | Flows checked | Answers | Slot moves | Broken |
|---|---|---|---|---|---|---|
| 11cb9c8 | 3 | 7 | 419M | 7,767 | 76 | `coverage` 93 times and `conservation` 8 times. The nodes' clock was 75 ms ahead of the checker's, which allows 50 ms |
| 11cb9c8 | 3, with the clocks set and the same faults | 7 | 446M | 7,743 | 77 | `coverage` once, under packet loss, by a node whose clock ran ahead. 7bf8754 fixes that |
| 11cb9c8 | 5 | 7 | 379M | 8,084 | 60 | Nothing |
| 11cb9c8 | 5 | 7 | 458M | 8,387 | 45 | Nothing |
| c31bd70 | 3, with packet loss only | 2.5 | 143M | 3,170 | 18 | Nothing |
| c31bd70 | 5 | 5 | 338M | 5,833 | 52 | Nothing |
| c4cb86d | 3, with packet loss and one power cut | 2.5 | 167M | 3,219 | 32 | `sources-listed` in one list. `TestListingsThatAWholeSlotMoveFellBetweenAreNotTakenForAll` holds the fix |
| 6044bf3 | 3, with packet loss and one power cut | 1.2 | 76M | 1,836 | 15 | Nothing |

Every final window of every run was exact.
