# A step costs the bytes of its window

**The problem.** At 5M flows a second the shards cost three nodes about 40 ns a flow, against a budget of 15. Half of that was applying steps, and in a redeploy much more. The rest was sealing, snapshots, encoding and the ranking for the labels.

**The floor.** A count has a row for every second to sixth hop, so it reads all of a window's keys and rewrites most of its counts: about 1.2 MB a shard. The next count comes 170 ms later, when those have left the caches. After the changes below, a step of 9,000 rows took about 650 µs, and one of 20,000 about 870 µs. That is about 2 GB/s, on a machine whose memory was shared with much other work.

**How it was measured.** One node's steps were recorded from `leasemap bench --rate 1000000`, with the plain fleet through a redeploy and with the shapes `uniform` and `churn`, and replayed into six shards, with 24 MB of other memory touched every 24 steps. The load average was 100 to 400, and the same build differed by 30% between cores. So rival builds were pinned to one core, together, and thread CPU time was taken. They then agree within 3%. Only figures of one run compare. Snapshots, files and ranked hops had the same checksum before and after.

## Applying

In ns a row, with decoding. The plain fleet has 9,000 rows a count, and the uniform one 20,000, as the plain one has at 5M flows a second.

| | Plain: counts | moves | Uniform: counts | moves |
|---|---|---|---|---|
| Before | 139 | 605 | 75 | 203 |
| **After** | **89** | **262** | **49** | **108** |
| without seeds | 101 | 283 | 54 | 137 |
| without the index | 90 | 441 | 51 | 140 |
| without AVX2 in the walk | 110 | 305 | 61 | 140 |

In a second run the gains were 35% and 49%, and 23% and 31%. A read of one callee took 1% to 2% longer. With `churn`, whose windows are too large for seeds and mostly wait or spill, counts gained 7% and moves nothing.

- **Seeds.** A window starts with the hops of the one before, as zeros. Most changes then find their row, and the hops that don't return are gaps for new ones.
- **An index** has every 16th key. A move walks that, fetches two lines of keys, and then the count, for three runs of changes at once.
- **A count walks a block at a time.** The old walk needed each row's place before it could look for the next. Ending that chain gained 17% by itself on the uniform fleet, and 3% on the plain one.
- **Gaps are filled by bulk copies,** and some zeros are kept when the rest are dropped. Zeros cluster among the hops into `(unattributed)`, and the old loop then carried rows one by one to the window's end. This was not measured apart.
- **The shards decode into shared memory:** 2%.
- **AVX2 unpacks columns and joins them into rows:** 10% of a count. Packing with it took encoding from 18.4 to 15.0 ns a row. The bytes are the same.

| Tried and dropped | Result |
|---|---|
| The walk in plain Go, block by block | 8% to 18% slower than AVX2. It remains for other processors |
| Counts go through the index too | 11% slower |
| A gap of its own after every 32 rows (abc8431) | Counts gained 1%, and moves lost 14%. A new hop takes the nearest zero, which is often a seed that must then come back as a new hop itself. A redeploy has more new hops than gaps anyway |
| A huge page for each seeded window | Nothing. The guess was that walks of the page tables were the cost |
| Fetching three times as far ahead, or two runs ahead, or in runs of 12 | Nothing: the wait is for bandwidth |
| A loop for the additions that calls nothing | Under 3% |

## Sealing and ranking

A minute is now collapsed into one sum, and a window's counts are what that has grown by. Each row's entry is made once, the second order is a stable radix sort of the first, and the last sightings come from the same sum instead of from the file. Those were measured only together: six shards took 270 ms in place of 600, or 510 in place of 790 where all their memory had to be mapped first.

The ranking sizes its lists once, and sorts only the rows of paths through middleboxes, since the others are in order: 130 ms in place of 400, or 170 in place of 335.

## In a cluster

One run each, one after the other, at 1M flows a second from 105 s to 225 s, in ns a flow over three nodes. Most of this cost does not grow with the rate. The join, which did not change, took 429 and 436, and everything else 9% less in the second column.

| | Before | After |
|---|---|---|
| Applying | 239 | 160 |
| Sealing | 48 | 14 |
| Ranking | 31 | 14 |
| Encoding | 10 | 9 |
| Snapshots | 4 | 5 |
| All | 332 | 201 |

## Left open

- The aim was half, and this is three fifths. Only fewer bytes would gain more: counts of 4 bytes in place of 16, or the logs' counts arriving together, so that a window is fetched once for three. Replayed one shard at a time, with its window in the cache, a count cost 57% as much.
- A snapshot encodes every live window again.
