# What a refusal costs

## Problem

Offered twice what it can take, a cluster must keep 90% of its best rate. It does not.

## Measurements

`leasemap bench --scenario overload --pin 1 --duration 28s --warmup 10s --close-delay 2s`, on quiet VMs. Each figure is
one run, in flows a second, and every run was exact.

| Commit | Batch | Offered | Taken | Offered | Taken | Share |
|---|---|---|---|---|---|---|
| a956c84 | 1,000 | 16M | 8.5M | 26M | 7.3M | 86%, but both rates overload it |
| 4861ce4 | 1,000 | 16M | 13.0M | 26M | 7.0M, 9.8M | 54%, 76% |
| 6b69609 | 1,000 | 16M | 12.2M | 26M | 8.9M | 73% |
| 6b69609 | 10,000 | 19M | 15.4M | 32M | 13.5M | 88% |

With 1,000-flow batches, going from 16M to 26M takes the stream loop from 10% to 24% of a node's core. Writing refusals
is 15%, reading all batches 5% and checking them under 3%. A refusal's write costs about 23 µs, against about 230 µs for all that is
done with an accepted batch. On loopback over half of that write is the kernel receiving it and waking the generator.
Separate machines may therefore do better, but were not measured. A quicker join makes the share worse, since a refusal costs the same.

With 10,000-flow batches the nodes were only 87% busy at 32M. The disk that they share is the suspect.

## Options

| Option | Judgement |
|---|---|
| Two threads on one core | Kept. The rate is the same within noise, but the median query takes 23 ms instead of 175 |
| Refuse before checking a batch | Not built: it would save under 2% |
| Hold a refusal for over a second, so that a sender offers less | Not built: senders would take the node for dead |

Streams now [wait for credit](credit.md) instead.

## Credit for a log that another node leads

A node that only forwards gave unlimited credit, so at four times the load a leader refused 303,000 forwarded batches on
three real machines. Holding back all credit after a refusal (d780f7c) left 99,000, but a live batch starved for 83 s beside
the leader's own streams. Holding only backlogs did not change the rate taken. A node that forwards now [asks the leader for its room](budget.md).
