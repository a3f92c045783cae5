# The fleet load and its incidents

## The problem

Regions had run only at 100,000 flows a second, and nothing measured the project's first number: the share of "what calls X" questions that are
answered within 1 s, confirm no false caller, and lack none whose flow and leases reached a reachable region over 2 s ago.

## The load

The fleet is 20 like cells, of which the regions have 8, 5, 4 and 3. A cell is the simulator's network with a /8 of its own, so rings, schedulers, scopes,
parts and the truth's sums needed no second form. An incident's restarts are the redeploy's ring with other numbers.

It is kinder than a real fleet in three ways. All cells pass addresses between the same pairs of services, so they share their ghosts. Calls through a proxy stay in their cell.
No flow fails, except across a cut.

## Judging an answer

The flows are made in other processes, or on other machines.

| Option | Verdict |
|---|---|
| Keep every answer and each part's first sightings, and join them afterwards | Tens of megabytes a part by arithmetic, and no verdict while the run lasts |
| Assume that a flow is acknowledged when it is due | It blames the answer for a refusal |
| Judge only canaries | It would miss a shard or a region that is left out |
| **Play 400 probes beside the readers, and note what is acknowledged** | Built. At 5 million flows a second it sees 2% of them, so a rare caller is owed later than it could be. All canaries ride in those probes, and one question in 11 is about the one that has just become owed |

A caller is a name and a region, or any region's flows would hide the loss of another's. Reach comes from the benchmark's own record of what it cut and killed, and never from the answer.

The judge's test plants each flaw in an answer. Two faults were also planted in the nodes, for a drain of 24 s at 10,000 flows a second. Confirming every edge gave 76 answers
with a false caller, and copying leases every 8 s gave 71 that lacked one. The sound nodes gave 0 and 11, of 1,200.

## Runs

The small runs were on a machine whose load average was 60 to 200 on 32 cores. The others had a quiet one, `--scale 0.2 --rate 5000000`, 200 questions a second, `GOMAXPROCS=4` and files on tmpfs. Each is one run.

| Run | Right | What it showed |
|---|---|---|
| 10,000 a second for 40 s: drain, cut, reboot | 99.89%, 98.22%, 98.85% | Exact. In the reboot some answers had no region at all |
| A cut of 30 minutes | | It failed in its eighth minute. The benchmark's links kept each connection that was given up, until no file could be opened |
| The same again | 100% of 21,900 | Final 114 s after the healing, and exact |
| Reboot, 400,000 a second, prompt leases | 41.91% | Exact. Reading shards took a third of the CPU |
| 5M at 9efc9a5c with the first change below, from 30 s to 120 s of 150: drain | 99.57% | New edges took 3.5 s at p99. All but 2 of 103 wrong answers came as the dark region returned. Shard reads were 35% of the CPU |
| The same, cut | 99.84% | New edges 1.1 s. 21 answers were slow, and 16 lacked a caller just after the healing. Shard reads 34% |
| The same, reboot | 25.09% | New edges 98 s. No answer was right from 80 s on. Shard reads 61% |

Those three were stopped by a time limit while their windows were being checked. The 8, 12 and 7 that had been were exact.

## What was changed

| Cause | Rule | Gain by itself |
|---|---|---|
| A partial answer is stale, so the client asks a second node, and it took that answer even from one that was starting | The fuller answer is taken, and an empty one is no opinion | Not measured apart |
| In a region, a service is a group of up to four ids. Groups took no turns at the shards, read no held history and were spread over all cores, and over 32 ids scanned every row | A group no larger than a fleet is read as one service is, and 1,024 ids are looked up | Not measured apart |
| Amid ghosts, dozens of proxies seem to relay to any service. The second round had every region judge all of them, which scans every row, and then kept only failures between regions | A region judges them only if such a call has failed | Shard reads fell from 8.9 to 4.0 CPU-seconds in one pair of reboots at 250,000 a second. The second run was starved, so that may flatter |
| A proxy's possible callers came from a reading up to 2 s old, so they were missing for up to 2.4 s | One that nobody is renewing lasts 1.25 s | Smaller, not gone: 2.1 to 2.3 s was still seen on the busy machine |

With all four, at a547727b, the drain, cut and reboot gave 99.63%, 99.97% and 62.04%, and the nodes took 11.1, 11.7 and 17.0 cores against 15.0, 13.1 and 21.4.
That is no clean comparison: these runs were 30 s shorter, the readers had more threads, and other changes had landed. The drain's host was short of CPU, and its check was stopped after 8 exact windows.

## Left open

- The reboot overloads the nodes. By a profile at a low rate, a question still reads the attempts and stops at every proxy that seems to relay to its service.
- An overloaded node misses heartbeats, and its region then counts as out of reach.
- As a dark region returns, some corrections take just over 2 s, in other regions too.
- In the cut about one answer in 4,000 took up to 4 s. The cause was not found.
- The full fleet, and 5 million flows a second for long enough to pass a source over, have not been run.

## Wrong guesses

The suspect was that a region's leases are copied as one source, so that one silent scheduler parks all calls to its region. That costs disk and
delays the confirming of new calls between regions. But the long cut parked all calls across it, and left only 1.7% of true callers unconfirmed, since a path stays confirmed for an hour.
The reboot goes wrong long before anything is passed over. So that was left as it is.

To narrow it, the copy would need a second progress for all but the silent scopes, which settling waits for and can pass over by itself. A scope's parts already have a time from which
they count, so the lease table could say it. A source for each silent scheduler is not enough: the follower passes the whole copy over at about the time that the exporter passes its own source over.
