# Pages of leases

## The problem

`leases export` and the copy between regions both paged by addresses, and an address may have any number of tenures. Each killed nodes ([porters-1](bugs/porters-1.md), [porters-2](bugs/porters-2.md)).

## What is bounded

| What | Bound | How |
|---|---|---|
| The addresses of a page | 40,000 records | `firstAddresses` counts records as it looks for the next addresses, and stops reading a file past the last that fits |
| One reading of records | 40,000 records | `readGroup` gives a reading up at the bound, and tries half of its addresses |
| A page | 8 MiB of tenures, and one more address | The cursor goes on after the last address that fits |
| One address, in an export | 40,000 records | The cursor has a time |
| The routes of an export | 8 MiB, and one more service | The cursor has a service |
| What a follower holds before it can settle | 200,000 archived records | Slices, from version 9 on |

## Slices

Pages in the order of addresses state no progress until the last. The follower can archive nothing until then, so it needs memory for the whole backlog, and control refuses claims once its table is full.
So a step with many archived records is cut in time. A slice reads the table as the records before its end leave it, which is what a follower that trailed would have had. Its end is stated as progress.
A listing ends with its first slice, since that has every address.

Such a reading can take back a later tenure that the follower already has. So no slice ends before the follower's progress (`Vouched`), and a later slice must give that tenure again. Two ways to do that failed in generated histories:

1. Every slice had the step's changed addresses, each from the time of its change. But that time is later once a listing has ended, so some time was taken back and never given again. 1 of 60 histories failed.
2. Every slice had those addresses from the slice's start. But replicas differ on which addresses count as changed: one that has restarted reads files that another knows to skip. 4 of 1,500 failed.

Now a later slice has every address with a record in its time, changed or not. That is the same on every replica, and sends less. None of 3,000 histories failed.

## Measured

One run each, on a busy machine, with 20,000 addresses. Each node had 2 GiB for the export, and 1 GiB for the copy.

| Case | Before | After |
|---|---|---|
| Export of 3.2 million tenures, by 0.6.0's command | 3 of 3 nodes killed | 812 MiB in 56 s. The node that answered rose from 150 to 232 MiB |
| A region returns to 1.6 million | 3 of 6 nodes killed | Caught up in 60 s |
| To 4.8 million | Not run | Caught up in 124 s. No sample of the follower's nodes was over 552 MiB |
| A follower of 0.6.0, which takes no slices, returns to 0.8 million | Not run | No node dies, but its table fills and the copy stands still. With 0.2 million it catches up in 5 s |

The last row is why bounded pages alone were not enough.

## What is left

- Before version 9 a copy has no slices, and a page has all the addresses that the follower asks for by name. Release 0.6.0 would drop a slice from the cursor, and would take a missing address as gone. A step that began without slices ends without them, so a follower whose table has filled needs more memory.
- A copy's page has at least one whole address of its slice, and the routes of all services that have changed. Routes are never archived, so the room for leases bounds those.
- Each slice reads through the later files for its addresses, so the time to catch up grows faster than the backlog.
- The client still asks a second node for a page that takes over a second. That now costs a node one bounded page.
