# Runs of release 0.5.0

These runs are behind the manual's figures (`docs/sizing.md` at 63cf28fe). Unless a section says otherwise, they had a quiet 32-core AMD EPYC VM, files on tmpfs and no TLS.
The [bad day](shared-answers.md#runs-at-the-full-rate) and [starved nodes](starved-nodes.md#every-run) have their runs beside their decisions.

## A whole cycle against 0.4.1

```sh
leasemap bench --rate 5000000 --warmup 110s --duration 410s --close-delay 2s --profiles DIR
```

Commits b3e646f6 (0.4.1) and be9889c8 (0.5.0) alternated, each alone on the machine. All six runs were exact on 2.05 billion flows.

| In the order run | 0.4.1 | 0.5.0 | 0.4.1 | 0.5.0 | 0.4.1 | 0.5.0 |
|---|---|---|---|---|---|---|
| Seconds that the VM's CPUs waited for the host's | 5,857 | 168 | 3 | 520 | 3 | 3 |
| Flows per CPU-second | **1,095,763** | 1,839,764 | 1,860,750 | 1,615,327 | 1,883,577 | 1,848,908 |
| Refusals | **8,736** | 0 | 0 | 0 | 0 | 0 |
| Query p50, ms | 8.9 | 2.9 | 2.4 | 3.6 | 2.5 | 3.0 |
| Query p99, ms | 134.9 | 12.6 | 30.9 | 18.9 | 14.2 | 13.4 |
| Acknowledgement p99, ms | **9,980** | 49.1 | 49.1 | 56.7 | 49.1 | 49.1 |
| New edge p99, s | **7.69** | 0.72 | 0.68 | 0.79 | 0.70 | 0.70 |
| Correction p99, s | **14.52** | 0.91 | 0.86 | 1.02 | 0.83 | 0.86 |
| Peak memory, MiB | 2,617 | 1,387 | 1,376 | 1,376 | 1,351 | 1,403 |
| Its steepest trend in the second half, MiB a minute | +40 | +54 | +50 | +40 | +42 | +47 |
| Bytes a flow, coming in | Unknown | 12.8 | 12.8 | 12.8 | 12.8 | 12.8 |
| Bytes a flow, between peers | 29.3 | 28.4 | 28.5 | 28.8 | 28.6 | 28.6 |
| *ns a flow:* replicate | 226 | 133 | 116 | 150 | 122 | 136 |
| Receive | 156 | 100 | 103 | 120 | 102 | 101 |
| Queries | 105 | 53 | 84 | 64 | 70 | 53 |
| Count | 95 | 67 | 62 | 77 | 59 | 64 |
| Index | 54 | 32 | 29 | 33 | 29 | 29 |
| Labels | 38 | 28 | 30 | 36 | 30 | 29 |
| Correct | 46 | 22 | 21 | 24 | 21 | 21 |
| Shards | 23 | 19 | 18 | 19 | 18 | 18 |
| Garbage and snapshots | 39 | 14 | 10 | 16 | 11 | 14 |
| Scheduler, and the rest | 130 | 75 | 66 | 80 | 67 | 75 |
| All | 913 | 544 | 537 | 619 | 531 | 541 |

The host was not quiet throughout. It starved the first run and slowed the fourth, so only the last pair compares like with like. There, 0.5.0 took 1.8% fewer flows per CPU-second, and 3.8% more memory. By the medians it took 1.1% fewer flows.
Questions cost less CPU than in 0.4.1, and replication and the scheduler cost more. The median question takes about 0.5 ms longer, as it did in the earlier runs below, and the cause was not looked for. Their slower p99 did not repeat.

Bytes are TCP payload, from `ss -ti` on the nodes' ports, read twice 295 s apart. Those coming in include leases and questions. Connections closed during the first run, which lost their counts. How many bytes cross zones was not measured.

In the last run, system calls took 30.4% of the nodes' CPU, and `futex` another 3.4%. Next came `join.(*probe).glance` with 3.1%, and CRC-32 and `memmove` with 2.2% each.

## The cost against 0.4.1

```sh
taskset -c HALF leasemap bench --rate 5000000 --warmup 30s --duration 150s --close-delay 2s --seed 2701
```

To save time, the two commits ran side by side on 16 cores each, and not alternately or for a whole cycle. The halves were swapped in the second pair.
So compare within a pair, and not with [earlier releases' runs](earlier-figures.md#against-release-040). All six were exact, with no refusal.

| | b3e646f6 (0.4.1) | 12991525 | Change by pair |
|---|---|---|---|
| Flows per CPU-second | 1,443,345; 1,897,065; 1,971,977 | 1,393,568; 1,785,297; 1,836,945 | -3.4%, -5.9%, -6.8% |
| Query p99, ms | 14.6; 12.3; 12.6 | 18.9; 18.9; 16.9 | **+29%, +54%, +34%** |
| Query p50, ms | 2.6; 2.5; 2.5 | 3.0; 3.0; 2.8 | |
| Peak memory, MiB, still rising by about 300 a minute | 1,190; 1,201; 1,163 | 1,233; 1,252; 1,245 | +3.6%, +4.2%, +7.1% |
| Acknowledgement p99, ms | 58.4; 50.5; 49.1 | 58.4; 49.1; 49.1 | |
| New edge p99, s | 0.70; 0.68; 0.70 | 0.70; 0.70; 0.72 | |
| Correction p99, s | 0.91; 0.91; 0.96 | 0.91; 0.91; 0.96 | |

In the first pair both commits were under the 1.5M that must be reached. The cause is unknown.

## Faults, and the misses under flapping ones

Each row is one run at 9d14c878 of `leasemap bench --pin 4 --close-delay 2s --warmup 20s --duration 85s --fault-node busy --fault-at 30s --fault-until 80s`.
10M had `--batch 500` and 32 cores, and 5M had 16. Flapping is `--fault-flap 10s`. All final windows were exact. The figures are seconds, and the limits are 2, 5 and 10.

| Rate, fault | In the fault: new edge p99, worst; worst correction | Whole run: new edge p99, worst | Refusals or retries |
|---|---|---|---|
| 5M `restart` | 1.92, 2.67; 3.67 | | 1 |
| 10M `pause` | 1.02, 2.14; 2.43 | | 0 |
| 10M `disk-10mib`, flapping | 0.91, 1.50; 2.36 | | 0 |
| 10M `disk-hung`, flapping | **11.53, 16.03**; 3.95 | | 99 |
| 5M `link-in` | 0.74, 2.73; 1.60 | **5.60, 8.91** | 36,147 |
| 5M `link-out`, flapping | **4.99, 11.89; 12.06** | **10.27, 17.54** | 55,846 |

The last two ran side by side, and their worst waits began outside the fault. Each had only 4 cores for its generators, which may be the cause. That was not checked.
5M `loss` and 10M `delay`, both flapping, did not start for lack of `nft`, and were not run again.

## 102 nodes

All nodes shared the 32 cores, with a tenth of the simulated fleet at 300,000 flows a second. The control leader was killed, and then a zone was lost and brought back.
Each row is one run, and both waited much for the host's CPUs. Cells give seconds: a new edge at p99 and at worst, and a correction at p99. Both were exact.

| Commit | Calm | Leader killed | Zone lost | Zone back | The next lap | Healthy after the return | Queries failed; stale |
|---|---|---|---|---|---|---|---|
| b3e646f6 (0.4.1) | 1.11, 1.72; 1.62 | 0.91, 1.05; 1.48 | 0.91, 1.43; 2.10 | **17.27, 19.39; 21.14** | 7.41, 7.41; 6.87 | 13.0 | 14; 340 |
| 12991525 | 0.96, 1.07; 1.32 | 0.86, 1.35; 1.48 | 0.96, 1.57; 1.44 | 0.88, 0.98; 1.41 | 0.85, 0.85; 1.16 | 2.1 | 0; 0 |

## Four regions in an incident

An answer about a service's callers is *right* if it comes within 1 s, confirms no false caller, and lacks none whose flow and leases reached a region in reach over 2 s ago.
The goal is 99.9%. **The cut meets it, and the drain and the reboot miss it.** Each column is one run at a547727b, of twelve nodes with `GOMAXPROCS=4`, 12 to 135 ms apart, on tmpfs and without TLS:

```sh
leasemap bench --incident KIND --scale 0.2 --rate 5000000 --duration 120s --incident-at 10s --incident-until 100s --close-delay 2s
```

| | `drain` | `cut` | `reboot` |
|---|---|---|---|
| Right, of 22,000 answers; in the worst region | **99.63%; 99.56%** | 99.97%; 99.92% | **62.04%; 60.25%** |
| Answers that confirmed a false caller, or hid a region lost 5 s before | 0 | 0 | 0 |
| New edge, p99; the limit is 2 s | 1.2 s | 0.9 s | **19 s** |
| Acknowledgement, p99 | 15 s | 52 ms | 17 s |
| Bytes a flow between regions: leases and heartbeats; questions | 0.05; 0.51 | 0.02; 0.51 | 0.12; 2.2 |
| All of those with their headers | 0.65 | 0.60 | 2.5 |
| Final windows | 8 exact, and the check was stopped | Exact | Exact |

The drain's answers lacked a caller just after the start, when its host was short of CPU, and as the dark region returned. In the reboot, ghosts overload the nodes.
These runs end about as windows begin to settle, so 75% to 100% of true callers were unconfirmed, and they hardly test confirming.

A cut of 30 minutes ran at c26c9da4 on a busy machine, with `--scale 0.02 --rate 10000 --batch 100 --queries 10`. All 21,900 answers were right, and left 1.7% of true callers unconfirmed.
Its windows were final 114 s after the healing, and exact. [The journal](fleet-incidents.md) has the method and the other runs.

## Four regions at rest

Four regions of three nodes, 12 to 135 ms apart, on one busy machine. Each had 60,000 containers of 5,000 services, 360 lease events a second, and 25,000 flows a second.

| | Measured |
|---|---|
| Between regions, without questions | 280 kB a second in all. It grows with lease events and nodes, and not with flows |
| Adding all regions to each other | 4.4 s and 13 MB |
| Callers of a service | 140 to 230 ms, or up to 300 ms through a gateway |
| Blast radius; all edges | 150 to 840 ms; 600 to 1,040 ms |
| A call to a new service in the furthest region shows after | 0.5 to 1.4 s |
| The first question after a cut | 385 to 450 ms |

## The agents

### The Kubernetes source

With 150,000 pods of 6 kB each, 5,000 nodes and 10,000 Services on a simulated API server, its peak resident size was 340 to 405 MiB, over first starts and restarts.
The test is `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests` in the agent's module, and [its decision](agent-claims.md) says where the memory goes.

### The probe

| Load | The process's CPU, in cores | Its peak memory |
|---|---|---|
| 1,000 attempts a second | 0.06 | 33 MiB |
| 10,000 | 0.23 | 39 MiB |
| 50,000 | 0.53 | 44 MiB |
| 200,000 conntrack entries, all busy | | 74 MiB |

Every flow was reported at each load. The rules add 1.2 µs to each packet, whose way through two veths and a router took 9 µs without them.
The manifest requests 50m and 128 MiB, and its limit is 256 MiB. Apart from the process, the kernel may hold twice `--buffer` (32 MiB) in its queue,
and a set entry for each end of a busy connection, or two for UDP, up to three million for each IP version. A SYN with no SYN-ACK has one for a sweep, and so has a socket that sends a DNS query, up to a million of each.

These are single runs of `go test -C agent ./cmd/leasemap-agent -run '^$' -bench .`, as root, on a shared 32-core AMD EPYC virtual machine with
Linux 7.3. The last row is from `TestProbeFitsItsManifestWith200000BusyEntries`.

A witness costs the nodes about what a flow does. A machine with 250 calls a second from 3,500 pairs of addresses sends one for every four calls. It
sends more if most calls are between new pairs, or if it masquerades them.

Checking the ranges costs the nodes too, and the figures here and above are those of release 0.4.1. `go test -C agent ./internal/probe -run '^$' -bench Fleet` starts 20,000 probes together, which see 5M calls a
second over IPv4 and without TLS, and then kills control's leader. These are single runs of its four parts on a 4-core VM each, against three nodes on an 8-core VM that took no flows.
No probe went wrongly blind.

| Callers of each machine | The nodes' cores beyond an idle cluster's 0.18 | In the first 20 s |
|---|---|---|
| 3,510 pods | 0.03 | 2.2 |
| Any of 360,000, each with a route of its own | 0.07 | 3.0 |

The aim is under 5% of what the Kestrel load takes, or about 0.12 cores.

### Witnesses

`leasemap bench --rate 250000 --duration 80s --witnesses SHARE` has a second probe witness that share of the flows. These are single runs beside a run without witnesses,
on a busy 32-core machine. The full load has not been measured with witnesses; when sizing for it, count each as a flow.

| Probes | Share | Nodes' CPU | Bytes in the log |
|---|---|---|---|
| 1,000 | 0.25 | 4 to 6% more | 23% more |
| 1,000 | 1 | 16% more | 91% more |
| 20,000 (`--rate 240000 --batch 12`) | 0.25 | 3% more | |

### Requests

These are CPU times and peak resident sizes from a crowded 32-core machine.

```sh
go test -C agent ./cmd/leasemap-agent -run '^$' -bench 'LogBacklog|RecordCost' -benchtime 1x -records 200000
```

On one core, the agent read a backlog of ingress-nginx's lines at 760,000 a second in 47 MiB, and Traefik's JSON at 240,000 in 49 MiB. With 32 cores it took 47 and 50 MiB. Each is one run, at a load average of 40.

| Records a second | Nodes' CPU for a flow, ns | For a request | Ratio | Load average |
|---|---|---|---|---|
| 200,000 | 1,723, 1,678, 1,858 | 1,900, 2,138, 2,450 | 1.1 to 1.3 | 400 to 570 |
| 1,200,000 | 413, 376 | 664, 642 | 1.6 to 1.7 | 45 to 60 |

Fixed costs are much of that. Between the two rates, each added request cost about three times what a flow did. The full load has not been measured with requests; when sizing for it, count each as three flows, and 1.9 on disk.

### Hubble

The agent ran on one core, behind Cilium's own Relay and eight nodes, on the same crowded machine. Each flow was a new connection with six events. The first two rows are one run each.

```sh
go test -C agent/test/cilium -run '^$' -bench Agent -benchtime 1x -rate 5000
```

| Flows a second | Cores | Peak memory | The map was behind by at most | Load average |
|---|---|---|---|---|
| 1,000 | 0.13 | 88 MiB | 2.3 s | 520 |
| 5,000 | 0.45 | 371 MiB | 2.4 s | 35 to 115 |
| 10,000 | | | It fell behind in all three runs, and lacked 1% to 5% of the flows. The agent reported the loss | 70 to 160 |

Relay is the first limit there. It took 22 µs of CPU for each event, and gave a reader that did nothing 15,000 to 34,000 of the 60,000 events a second (load average 230).
Fed without Relay, the agent read 10,000 flows a second with 0.45 cores (one run, load average 480). That filled the default `--connections`, in 875 MiB, and the manifest allows 2 GiB.
