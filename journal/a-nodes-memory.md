# What holds a node's memory

## The problem

At the Kestrel load with 2% failures and 5% witnesses, a node peaked at 3.8 GiB in one cycle and was still rising. No run had said what grew, or whether that ends. The manifests asked for 2 GiB.

Most memory follows the edges and not the rate. So the long runs had 300,000 flows a second, and each node's heap was profiled every minute. All ran on a shared machine at load averages of 50 to 180, and all were exact.

```sh
GOMEMLIMIT=3276MiB leasemap bench --shape clusters --witnesses 0.05 --close-delay 2s --rate 300000 --duration 30m --disk-budget 200000000
```

That limit is the one that a node with 4 GiB sets for itself. The runs of f2bf64fc had none, on a machine of 125 GiB.

## The holders

Live MiB on the node that judges and labels. The profiles are samples, taken at any point of a pass.

| Holder | f2bf64fc, minutes 13, 28 | 5b76d55a, minutes 15, 29 | 5M a second: f2bf64fc at 7 minutes | Its bound |
|---|---|---|---|---|
| Open windows | 133, 145 | 160, 182 | 316 | 400 MB on 4 GiB, and then they spill |
| The judge's inputs | 216, 118 | 66, 106 | 441 | 32 windows |
| Its states | 154, 338 | 177, 274 | 100 | [Its paths](bounds-of-the-judge.md) |
| Its checkpoints | 38, 109 | 41, 83 | 36 | The same |
| The labels' evidence | 197, 200 | 198, 198 | 231 | A million tenants |
| The join and its index | 75, 73 | 71, 80 | 195 | Its workers, which stop after 20 idle seconds |
| Raft and the mesh | 95, 76 | 70, 78 | 96 | The logs' caches |
| Leases | 55, 58 | 59, 62 | 54 | Archived once settled |
| **History's footers** | **50, 129** | 17, 21 | 44 | 40 a shard |
| Its last nine minutes | 34, 37 | 41, 43 | 52 | 2 MB for each shard and minute |
| The flow logs' state | 14, 20 | 8, 11 | 39 | The batches that are not final |
| Answers, the look-back, reads and the rest | 52, 56 | 57, 53 | 89 | Each cache's own |
| All | 1,112, 1,358 | 966, 1,192 | 1,693 | |
| All, on another node | 1,025, 1,264 | 562, 620 | 1,020 | |

| Mean resident MiB, in minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| f2bf64fc: that node | 1,442 | 2,276 | 2,678 | 2,883 | 2,914 | 2,992 |
| Another | 1,240 | 1,898 | 2,178 | 2,325 | 2,472 | 2,519 |
| 5b76d55a: that node | 1,096 | 1,526 | 1,646 | 1,705 | 1,717 | 1,738 |
| Another | 750 | 1,037 | 1,122 | 1,200 | 1,190 | 1,224 |

The later build also judges such windows on one node only, which is most of the others' gain.

## What grew

- **Footers, by 5 MiB a minute on every node.** The rows by port give a minute's file a path for nearly every service, and each took 72 bytes with two pointers, and a slice in a map. A shard kept 40, so this would go on for 40 minutes. A path now takes 40 bytes with its index, and has no pointer. A minute's footer goes when its rows do.
- **The judge's checkpoint,** which had 11, 28, 35, 41, 45, 48 and 51 MB at every fourth minute. That fits the rare edges being met one by one, and the judging node holds six to eight times as much. It is most of the 5 MiB a minute that are left in the second half, and half an hour does not show its end.
- **Garbage.** The heap may grow by four times its bytes with pointers, up to a sixth of the limit. With no limit that doubles the heap, and so doubled every rise. `GOMEMLIMIT` did not lower that sixth, and now does.

**A silent lease source.** With `--schedulers 15 --silent 1 --lease-outage 20m`, the two other nodes held 503 to 592 MiB from the tenth minute on. The judging node rose to between 1.5 and 1.8 GiB, as its chain filled to 32 windows, and peaked at 2.7 GiB resident. Parked flows take at most three segments of 4 MB in each log.

## The shards' share of a flow

Matching witnesses again was half of applying steps: 37 of 76 ns a flow. Each changed witness took three or four searches that waited for memory in turn, and so did each retraction.
One search for the whole change, the one that a merge makes, now rules out nearly all. A witness that was not unmatched stays matched if its hop has flows, and a retraction matters only where there is a witness.

One node's steps were recorded at 1M flows a second with 25% witnesses, and replayed into six shards. The two builds took turns.

| Thread CPU-seconds | Before | After |
|---|---|---|
| Counts | 17.9, 17.7, 14.3 | 12.0, 11.1, 9.8 |
| Moves | 4.2, 4.0, 3.3 | 2.6, 2.5, 2.3 |

A sum's paths are now found in a table that outlasts it, where a map was built anew for each window. That was not timed apart.

| ns a flow at 5M a second, one run each | f2bf64fc, 110 to 410 s, no limit | 664e2ac8, 110 to 200 s | f0390df8, the same, with the judge's and the flow path's changes |
|---|---|---|---|
| Shards | 89 | 48 | 50 |
| Questions, with the judge's reads | 63 | 50 | 37 |
| Garbage collection | 27 | 27 | 23 |
| Peak resident MiB | 3,893 | 2,121 | 2,487 |

## Not done

| Option | Why not |
|---|---|
| Have a merge report the rows whose standing changed, and match only those | It would spare four fifths of the 5 ns that the search takes, and add to every merge |
| Put new hops among the amends, in place of looking for a gap | Gaps take about 7 ns a flow. Every reader would pay, and a count could no longer be checked as it is added |
| Counts of 8 bytes in place of 16 | It would save a third of the open windows. Every list of rows has that type, and some counts need the width |
| Keep the labels' strays apart from their usual flows | By reading, most tenants have some strays in a redeploy |

Applying is now 36 ns a flow over three copies, against a floor of 10 that has no witnesses and no rows by port. Those are two fifths of the rows. The largest garbage that is left is Raft's copy of each proposed entry.
