# How the write-ahead log reaches the disk

## The problem

At 5M flows a second each node logs about 65 MB/s, in 100 to 300 synced batches a second, and keeps about 10 GB.
The whole cluster has about 2 cores, and a node's memory cap may include its page cache. So the choice was judged
on CPU for each batch, and on cache use.

## Options

`go test ./internal/cluster/wal -run xxx -bench . -benchtime 1500x -count 3 -cpu 2`, with one 220 KB record for each synced
batch. The machine was a shared AMD EPYC virtual machine with ext4 on a virtual disk. CPU is the process's user and
system time, so it leaves out the kernel's journal and writeback threads. All four use preallocated files. Each
figure is the median of three. The two columns are runs four minutes apart, the second after the fixes below.

| Writes | Segments | CPU µs a batch, first run | Second run |
|---|---|---|---|
| Buffered | New | 305 | 198 |
| Buffered | Reused | 175 | 134 |
| Direct | New | 171 | 131 |
| **Direct** | **Reused** | **137** | **97** |
| Direct, 660 KB batches | Reused | 224 | 150 |

The runs differ by about 30%, but the order is the same. Direct writes to reused segments were chosen: they are the
cheapest, and they bypass the page cache with no eviction logic. The price is padding to 4 KiB, which with headers
was 0.55% here, and a whole block for each batch of an idle node.

Three times the bytes cost about 1.6 times the CPU, so most of a small batch's cost is fixed. Hence `Options.Pace`,
which spaces batches out, [but for a burst of three](wake-ups.md). The benchmark writes back to back; a node that sleeps between batches was not measured.

## Where the index goes

A footer would need one more write and sync for each segment, and a way to find it in a reused file of fixed size.
Instead a segment's index is in the first batch of the next, which also repeats the live values.

Opening a log of 10.3 GB (307 segments, 46,000 records) took 82 and 101 ms in two runs. Reading back a 220 KB
record took 71 and 80 µs of CPU. In return, damage to an old payload is found only when it is read.

## What the tests found

The crash test cuts the power at any disk operation, recovery included, and also fails syncs and fills the disk.
It passed 10,000 seeds of 8 faults each; the suite runs 150. It fails when any one of these is taken out: the
directory sync after starting a segment, those after deleting one, the rewrite of the last batch at start, or the
segment number check in a header.

The full-disk test found two wrong guesses about the reserve:

- Refilling it on a 250 ms timer left it a spare short after each new segment. It is now refilled at once.
- Spares were thought to need no sync, as their content means nothing. But a power cut could leave one empty. It
  still counted as reserve, and on a full disk the log waited on it while a good spare lay unused. Spares are now
  synced, and short ones are dropped at start.

## The peer network, for comparison

`go test ./internal/cluster/mesh -run xxx -bench . -cpu 2` sends 220 KB frames over loopback, one at a time. Both ends
together took 170 to 261 µs of CPU a frame, and 356 to 398 µs with TLS. Without TLS, 56% was system calls, 11%
checksums and 9% zeroing the received frame's memory. So sending an entry to one follower costs more than syncing it.
