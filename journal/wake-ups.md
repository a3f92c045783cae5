# Waking up less often

## Problem

At 5M flows a second a node's threads slept and woke about 4,000 times a second. `perf` put a fifth of all CPU in that,
some of which Go's profiler does not see. The stream loop woke every 4 ms, although a batch then waited for the 20 ms beat.
A follower's entry arrived just after its node's own, and waited out the 4 ms between syncs.

## Options

One run each of `leasemap bench --rate 5000000 --duration 28s --warmup 10s --close-delay 2s`, on a quiet VM. All but the
first have [the tiled join](join-table.md#tiles) too, so the loop's own gain was not isolated.

| | Flows per CPU-second | Acknowledgement p50, p99 |
|---|---|---|
| a956c84 | 2.11M | 20.6, 33.7 ms |
| One round of reading on each beat, then a flush | 2.40M | 18.9, 30.0 ms |
| The same, and a large append waits 1 ms for others | 2.46M | 17.9, 29.2 ms |
| The same, with syncs 1 ms apart and no wait | 2.40M | 16.4, 26.8 ms |

## Choice

The loop reads on the beat, and every 4 ms only while some sender is eager (commit 5cc2bd6). Syncs stay 4 ms apart on
average, but three may follow each other after a rest (68771c4). That has the last row's delay, and still bounds a node
with many groups to 250 syncs a second. Three alternating runs of 150 s gave 26.8, 35.7 and 27.6 ms at p99, against
32.8, 32.8 and 31.8. The host starved the second of CPU.

A batch that must be forwarded now reaches its leader just after a beat, so it waits up to 20 ms longer.

## Left

Go's monitor thread takes 3 to 5%. It polls every 20 µs after any system call wakes it, and has no setting.
