# A proxy's backends before any window has settled

## The problem

A failure at a proxy may have been meant for any of its backends, so a question reads the callers of each. A proxy's hops in open windows
counted as backends unless the same window had a hop that was also in a settled one. In a new cluster nothing has settled for some 100 s, so
every ghost of a redeploy counted. One stray failure then made a question read up to 630,000 rows, and questions starved ingest.

With failed flows, witnesses and a killed control leader at 5M flows a second, new edges took 24 to 131 s in five of six runs of 0.5.1.
A trace showed that 9% of the questions scanned 99.8% of the rows, and that this ended once the first window settled.

## The rule

Windows are read in order. A window's hops count only if the proxy made none there that already counts, whether that one is from a settled
window or from an earlier open one. So a proxy that keeps to its backend gains no ghosts, and one that moves gains its new backend at once.

This is the rule that a warm cluster already had. A second backend that a proxy gains beside its first counts once that window settles.
The ghosts of a proxy's very first window still count until they are retracted, since nothing tells them apart.

## Other choices

| Choice | Why not |
|---|---|
| Count no open hops | A proxy that is new, or has moved, would have no target for its refusals for 100 s |
| Cap the backends that are read | A cap is a guess, and drops true victims of a shared proxy |
| Make the reads cheaper | Worth doing, but the ghosts would still be named as possible targets |

`TestGhostsAreNoBackendsWhetherOrNotAWindowHasSettled` gave a proxy with one backend 18 before the change.

## Measured

Three alternating runs on a quiet 32-core machine. The newer program is 6520e6e3, which also has scopes, requests and the rest of 63cf28fe, and its own
benchmark code, so the gain is not this rule's alone. Every run's final windows were exact.

```sh
leasemap bench --rate 5000000 --shape clusters --witnesses 0.05 --warmup 20s --duration 150s --close-delay 2s \
  --fault kill --fault-node control --fault-at 60s --fault-until 100s
```

| | 0.5.1 | 6520e6e3 |
|---|---|---|
| The slowest new edge, in seconds | 54.0, 42.0, 44.4 | 1.57, 1.67, 1.38 |
| Failed questions, of 26,000 | 922, 942, 1,156 | 0, 0, 0 |
| Million flows per CPU-second | 0.39, 0.39, 0.36 | 1.10, 1.27, 1.12 |
| Peak memory, in MiB | 3,688 to 4,032 | 1,661 to 1,789 |

The warm-up is too short for a lasting figure of cost. The newer program's memory was still rising by about 1,000 MiB a minute in each run's
second half, in which the killed node returns. No longer run has been made.
