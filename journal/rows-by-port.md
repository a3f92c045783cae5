# Rows by port

The judge of outages needs three facts that a hop's key leaves out: the port of a failed call or a relay, the ports at which a call has ever succeeded, and the last owner of an address that nobody holds. Up to 0.5.1 each question sampled raw flows for them, so a verdict changed once those were deleted.

## Where the port goes

| Option | Verdict |
|---|---|
| Put a relay's port in its key, as first planned | Not built. Every relay becomes a listed path in every file and roll-up, the port changes targets and habits, witnesses match differently on the two sides of the upgrade, and `/v1/hops` must merge ports under a limit |
| Count each flow a second time, with a cache of each service's last port | Not built. A gateway's relays are 40% of the flows. And a cache's result depends on the order of the flows, so a move can't take it back |
| **Sum under keys that all have their ports, and split the sums as the tally drains** | Chosen. A flow costs one more OR. `Failure`, `Answered` and `Relayed` are exact and linear, so moves and parking need no code for them |

Rows of `Flow` are as they were, so no answer changes. The other kinds add only what those lack: a call to a middlebox or a front has its port already.

One joiner counted the Kestrel fleet's blocks with and without ports in turn, 50 times each, on a machine with a load of 55 on 32 cores. Separate runs of `BenchmarkSecond` differed by up to a half from one to the next there, and so showed nothing.

| Failed flows | ns a flow without, best and median | With ports | Rows in a step, without | With |
|---|---|---|---|---|
| None | 117, 143 | 117, 148 | 134,255 | 143,472 |
| 2% | 124, 138 | 129, 146 | 134,255 | 151,180 |

That fleet has one port for each service. One with several takes a second sort of the step's rows. The growth of minute files was not measured: each failing hop has a second row.

## The last owner

It is a search of the lease table, for the failed flows to nobody only. They are looked up together at the end of a block, in memory first, and in the archive only if the address has had no owner since the horizon. The cache's key has the address's last change, so an outside address that keeps failing costs one read.

The search goes back an hour. With no bound, each new outside address would read the whole archive on the live path. And the table forgets what is two hours beyond retention, after which a count and its retraction could disagree, and a shard stops at a negative count.

A change can now matter after the time that it changes. It is followed up if nobody owns the address at its end, which is rare, so a busy address's late event still reads only its own time.

**What failed.** The seeded test found a miss in 8 of 400 seeds: a late range passed over the addresses in it that have a steady holder, though that holder may be "two claims", and the range its last owner.

**Left.** A flow is parked if an end is in doubt at its own time. One whose address was in doubt only earlier keeps the last owner that was known when it settled.

## Scans

Folding ports in stage 1 isn't linear, so a move could not undo it. Open windows spill to disk, as they do for a scan of a gateway. A pair's rows share a shard, which folds all but the 64 busiest ports into port 0 wherever it reads or seals them. A scan of 65,535 ports leaves under 2 KB in its minute, and nothing in a roll-up.

## The upgrade

A step of 0.5.1 may be sent again, and a move must not take back what was never counted. Marking each block would not do, since a parked lot mixes blocks. So a log notes the end of the last window that 0.5.1 counted, and only later ones get these rows.

## Version, machine and zone

They are not in any row. Bad calls are counted by the callee's IP, and [the judge looks its labels up](causes.md).
