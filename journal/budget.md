# One budget for senders

## Problem

Release 0.3.0 set a log's room aside as it gave credit, in order of arrival, and let that fade by an eighth each 100 ms. So 30 senders
that took the credit of 2 MiB batches and sent nothing kept sound probes waiting for 6 s, and 300 that stopped half way for 5 s.
Status blamed counting. A forwarded batch lost its credit, and a stream that waited a second paused closing everywhere.

## What draws on the room

| Option | Judgement |
|---|---|
| Set credit aside exactly, for each stream, until it expires | Not built. Until then it costs the others, and a sender can come back for more |
| Only batches that arrive. The room is given out as a rate, all of it in 100 ms (97d9ed3) | No state, and unused credit is free. But see below |
| The same, and no credit while the loop has streams left to read | Built as a trial and not kept. Runs on a machine with four times more work than cores told nothing apart |
| The same, less the credit on its way back: at most 16 KiB a stream, and nothing for one that has never sent (dd033a2) | Kept |

The wrong guess was that batches follow their credit within 100 ms. At four times what a cluster could take, the plain rate had 32,660
retries where 0.3.0 had 6,480. In a model with a lag of a second, `TestCreditThatIsSlowToComeBackDoesNotOverdrawTheRoom`, it
overdrew a 16 MiB room by 150 MiB, and by 1 MiB with the last option. Batches far over 16 KiB that lag as much still overdraw it, and meet
the hard bounds. It would take 1,000 streams that each send a batch and then stall to fill the room, for a second or two.

## Whose turn it is

A weighted fair queue, by bytes. Its clock moves by the bytes given, over the streams that wait. If it jumped to each turn served, a small batch
would wait behind all large ones that share that turn. With that clock alone, streams that ask for one small batch at a time got twice the bytes of
larger ones, since each started afresh. A stream now starts from its last turn. No turn overdraws: the head of the queue saves up, and
smaller batches pass it. A reply renews its credit if the batch is within an equal share of the room, so a queue of large asks costs a probe no ask.

## Forwarding, and waits

A node that forwards asks the leader for its room, at most each 50 ms and only while streams use it, and then runs the same queue. Putting the room in
each reply was not built: without room nothing is sent, so the question is needed anyway. The same call says which slots' streams have
waited over a second, and their oldest flow. The log holds closing there, and leaves that time out of those sources' silence. An ask names no source, and
the wire format is released, so the slot stands in for it. A refused HTTP batch still pauses closing, as its sender can't be seen waiting.

## Results

On a shared 32-core VM, one run each. The fault test, with the worst wait of the Go client, and of a new connection:

| Fault | 0.3.0 | dd033a2 |
|---|---|---|
| `idle-credit` | 6.2 s; over 3 s | 0.14 s; 0.02 s |
| `half-batches` | 5.2 s; over 3 s | 0.23 s; 0.27 s |

`bench --scenario overload --batch 1000 --duration 25s`, with a core for each node. All were exact. The machine had more work than cores, and two runs of one build differ as much as the builds do.

| Offered | Taken by 0.3.0 | Its retries | Taken by dd033a2 | Its retries |
|---|---|---|---|---|
| 12M | 8.1M | 311 | 7.2M | 0 |
| 24M | 7.7M | 45 | 8.9M | 54 |

After 2,000 probes with 2M flows a second were cut off for 30 s, side by side, backlogs were in after 9 s and 10 s. New edges then took 1.8 s and
1.7 s at p99, and there were 1,219 refusals and none.

`BenchmarkCredit`, the median of five, in ns a flow: 1.13 before and 1.21 after while credit is renewed, and 2.35 and 2.21 when it is asked for each
time. Runs differ by more than that. Both allocate once a batch, and there is no new timer or copy.

The code did not shrink. Admission, credit, forwarding and the client's stream had 817 lines and have 992, of which 85 hold a
waiting source's windows. `Promise`, `pushback` with its three constants, the heartbeats' queue and the client's fallback to 0.2.0 went.
