# Readers share work

## The problem

People open the map when things break. `leasemap bench --bad-day` plays that: in a redeploy the control leader dies and traffic triples for
40 s, while 2,000 pages open within 5 s and ten readers ask for the whole graph. At 581fc644, on 4-core nodes, 5.9% of the questions about callers
were answered within 1 s, 0.5% of blast radii within 2 s, and no whole graph at all. New edges took up to 49 s. At least 32 answers arrived over 5 s old
without saying so, since labels were fixed when an answer was made.

- An answer was shared for 200 ms from when it joined its queue, so on a busy node it expired before it existed. So did the shared graph.
- Series, changes and blast radii shared one slot with the whole graph, and refused pages asked again each second.
- `amends.visit` took 32% of the CPU. The guess was that corrections should be folded in the background. In fact nearly all of it came from questions
  about a *caller*. Rows are sorted by callee, so each summed every row of every open window with its corrections, and then kept one in 9,000.

## The rule

A node keeps the last answer to each question. An answer is sent as fresh only while that is true, which is checked as it is sent. A question
with no answer goes before any renewal. Renewals have a share of the cores, and the one that takes most age off its askers' answers for each
second of work goes first. An idle node waits for the new answer, as it did before.

## The steps

Each row is one run of `--bad-day --rate 1200000 --duration 130s --pin 4` on a shared machine whose load average ranged from 25 to 200, so only
large differences mean anything. There was no time to run each change alone.

| With | Callers in 1 s | Blast radii in 2 s | Callees stale | New edge, at worst |
|---|---|---|---|---|
| Nothing | 18.8% | 1.0% | Half were refused | 23.5 s |
| Kept answers, a gate for each kind, and an index of callers | 100% | 82.7% | 32% | 3.7 s |
| Also arcs for blast radii, and pages that ask about one fewer question a second and back off | 100% | 94.5% | 23% | 3.8 s |
| Also shares that follow the free cores, two turns for blast radii, and only depths for unlisted services | 100% | 97.9% | 9% | 2.2 s |

- **The index of callers** alone took `BenchmarkAnswers/callees` from 4.8–5.7 to 2.0–2.4 ms of CPU, in three alternating runs with no corrections waiting. It is built only
  after four scans of the same rows, so ingest pays nothing for it. It takes 4.5 bytes a row, which the shards' budget does not count.
- **Fixed shares** left nodes at 2.2 of 4 cores while answers were 40 s old. Now they grow fourfold while the node uses under 70% of its cores, and shrink to a quarter over 85%.
- **Finding the best renewal by a scan** took 1.4% of the CPU, so renewals are sorted every 50 ms.
- **Marking an answer stale** edits its JSON. Keeping the values to encode them again would double the memory of a whole graph.
- **A margin of 200 ms** between the check and the reader was too little: on saturated cores some answers arrived 5.2 s old. A kept answer now gets up to a second. With a load
  average of 235 on 32 cores, which starved the readers too, at least 42 still arrived late, and only 80% of callers came within 1 s.

## Runs at the full size

Each column is one run on a 32-core VM, with files on tmpfs. The first three shared the VM with another run, and its host
took CPU from some. The one-core run had `--pin 1 --rate 1000000`.

| | Goal | Before answers were kept, at 581fc644 | About c1a1263b | The same, one core a node | About d6e49ecd |
|---|---|---|---|---|---|
| CPU lost to the host | | 3% | 6% | None | 27% |
| Callers answered within 1 s | 99.9% | 5.9% | 99.98% | 95.9% | **99.0%** |
| Blast radii within 2 s | 99% | 0.5% | **97.7%** | 81.4% | **96.2%** |
| Callers; blast radii that were stale | | 0.2%; 0.4% | 0.8%; 67% | 30%; 80% | 31%; 83% |
| Answers that arrived over 5 s old without saying so | None | At least 32 | **At least 5** | None | None |
| Worst new edge during the surge | 5 s | 49 s | **11 s** | 41 s | **69 s** |
| New edges at p99, from 5 s after it | 2 s | 1.8 s | 0.9 s | 5.0 s | **28 s** |
| Backlogs were in, after the surge | | 29 s | 3 s | 21 s | 42 s |

The one-core run's final windows were exact. That verdict was not kept for the second run, and the last was stopped before its check.

Alone on that VM, one run of 578b01d7 answered 96.70% of blast radii in time, and its worst new edge took 13.3 s. Three of 2d0e799b then [met the goals](#runs-at-the-full-rate).
So the last column above was probably its host's fault. Several changes lie between those two commits, and were not timed apart.

## Not done

- **Ranking edges in the shards.** Hops are ranked there. An edge through a proxy is spread over shards, and an answer's totals, labels and failures need
  every merged row. The bad day's whole readers ask for all rows, so it would gain them nothing.
- **A cheaper first blast radius.** One still takes about 20 ms in a redeploy, and each survivor gets some 300 different ones in its worst 5 s.
- **Sharing one service's parts between regions.** Each node works out a watched answer once a tick, and a region shares only its whole graph among those who ask.

[The last section](#runs-at-the-full-rate) has the runs at the full rate.

## Runs at the full rate

`leasemap bench --bad-day --pin 4 --close-delay 2s` sends 3M flows a second. In a redeploy it kills the control leader and triples the traffic for 40 s, as 2,000 pages
and ten readers of the whole graph come. These are three runs of 2d0e799b, alone on a 32-core VM, with files on tmpfs and no TLS. All were exact.

| | Goal | The runs |
|---|---|---|
| Callers answered within 1 s | 99.9% | 100.00% in each |
| Blast radii within 2 s | 99% | 99.57%, 99.05%, 99.46% |
| Callers that were stale | | Up to 0.2% |
| Blast radii that were stale; their age at p99 | | 61% to 64%; 56 to 67 s |
| Worst new edge during the surge | 5 s | 1.5, 3.6, 3.4 s |
| New edges at p99, from 5 s after it | 2 s | 0.8 s in each |
| A node's peak memory | | 2.2 to 2.3 GiB |

With `--pin 1 --rate 1000000`, one run of an earlier build cleared its backlog 21 s after the surge, while people went on reading. New edges then took 5.0 s at p99.

`leasemap bench --scenario gateway --rate 5000000 --batch 500 --pin 4 --close-delay 2s --duration 150s --whole-readers 1 --readers-from 20s` redeploys the gateway beside a reader of the whole graph.
In one run alone on that VM, new edges took 1.0 s at p99 and 1.6 s at worst, and corrections 2.3 s at worst. In one beside a bad day, which left its generators three cores, they took **5.3 s, 9.3 s** and 4.3 s.
Both were exact, and neither capped the nodes' memory.

## An answer that turns stale on its way

A node decided `stale` as it sent an answer, with up to a second to spare. On a starved machine some arrived over 5 s old. No margin is enough, since only the reader knows when an answer arrives.
Comparing `as_of` with the reader's clock would trust that clock. So the node says how long the answer stays fresh from when it got the request, and the reader compares that with the time since it sent it.
That errs only towards stale, by the request's time on its way. A final range has no such limit, so that a long export stays whole.
