# The probes' transport

## Problem

20,000 probes each send 250 flows a second. At about two cores in all, a batch may cost 100 µs, counting included.

## Options

- **HTTP:** a POST with a binary body, on a kept connection.
- **Streams:** an upgraded connection with one framed batch in flight. The sockets leave Go's poller, and one loop reads
  all that are ready in rounds.

Three pairs ran side by side on a quiet 32-core VM, on tmpfs, at commit fc0673b, with
`leasemap bench --rate 5000000 --duration 35s --warmup 10s --close-delay 2s --transport T`. A third cluster was closing
its last windows meanwhile, and the first pair also shared the VM with a bulk load. All runs were exact.

| | Flows per CPU-second | Acknowledgement p99, ms | Peak memory, MiB | Refusals |
|---|---|---|---|---|
| Streams | 1.49M, 1.95M, 1.98M | 41, 34, 33 | 738, 697, 672 | 0, 0, 0 |
| HTTP | 0.82M, 0.93M, 0.95M | 135, 32, 32 | 1,151, 857, 887 | 10,437, 0, 0 |

One run of each alone, on disk, for 70 s at fad130e, gave 1.61M and 0.83M. Its profiles, in CPU seconds over 30 s:

| | All | HTTP handlers, queries included | Stream loop and replies | Scheduler | Garbage collection |
|---|---|---|---|---|---|
| Streams | 82 | 4.2 | 14.4 | 4.5 | 2.7 |
| HTTP | 160 | 60.6 | | 30.5 | 7.8 |

## Choice

Streams halve the cluster's CPU, and HTTP misses the target of 1.5M, so probes use streams. HTTP stays for simple
senders. The first streams had a goroutine each; waking it cost more than the rest of a batch's work, and commit d48a767
replaced that with the loop. That version was not measured on the quiet VM.
