# The fault test across regions

[The tests' page](../test/faults/README.md#running-the-fault-test) has the commands and the rules.

## The design

A second fleet and checker for regions would have been as large as the first, and would have lacked its late batches, rivals and parking. So each region runs the existing workload, and is checked by
the existing rules with `region=` set. All use the same names and addresses, which tests merging by name and private ranges with no more code. The fleet's answers are held to the sum of those checkers.

A border's tenants follow from the time alone, so a region's probes need nothing from another's scheduler. The checker still goes only by what was sent and acknowledged.

A restore ends a region's workload and begins another with new names, since batch names and verdicts don't outlast it. The border's source goes on, and lists fewer tenants than the others have copied.
A region is retired by a cut that never heals, so both sides can be checked to the end.

Three guesses in the checker were wrong. It confirmed an edge by its names, where the promise is by pairs of regions. It let a gateway lead wherever its namesake in another region had relayed.
And it took a restore's doubt for one period for all ranges. A source that is passed over doubts only its own, so the periods are now read range by range.

## Runs

All were on one 32-core machine that other work overloaded, with load averages of 15 to 360. *Short* is the list of `.ci/run regions`, and the other names are those of the manual.

| Run | Build | Broken |
|---|---|---|
| `calm,long-cut` | Before any fix | `never-back` 64, `least-watermarks` 18, `final-exact` 8, `failing-agrees` 1 |
| `add-empty` | The same | `never-back` 1,084, `final-exact` 96, `labels` 18 |
| `add,one-way,flapping,retire`; `restore,add-empty` | The first [logged watermarks](fleet-watermarks.md) | `confirmed` 122; 89 |
| Short | With that mended | `never-back` 131, after restarts. `confirmed` 105, by the checker's mistakes about a restore. `failing-listed` 15, all for one row whose `since` was 40 s early |
| Short | | Void: two runs were started in one directory |
| Short | dd9bd639 | `never-back` 2: no warning while the restored region was out of reach |
| `calm,cut,dark+any,long-cut+any,add-empty+any` | dd9bd639 | `never-back` 4: a lowered answer became partial |
| Short | Just before 9efc9a5c | `failing-agrees` 1, in one region, before 26fc3082 |
| Changes | The same | `regions-named` 265: a region that joined after another was retired did not miss it. Heartbeats now name the retired. Some of those were the checker's, for later ranges |
| Short; changes | Just before 8936153c | Most rules on rows, in the restored region's first window, by the checker's third wrong guess; and `failing-agrees` 1. The second record was kept, and passes the later checker whole |
| Short | 6e6f2a41 | Nothing. One lie went unnoticed, since no window came before the adding. Runs now wait for one |
| Loaded | 6e6f2a41 | Nothing, in 124 million flows |
| Short | dd978f73 | Stopped in its first minute, for that change |
| Short; waits | With that change | Nothing. All 25 lies were noticed |
| Short; `retire+kill` with the race detector on the checker | 76ce82da | Nothing |

Once links and nodes had healed, the fleet had the windows before that moment as final in 0.1 to 10 s. After a restore it took 17 to 25 s, since a restored cluster settles nothing in its first 30.
With cuts and no fault of a node, the slowest answer for the fleet took 403, 914 and 425 ms in three runs of two or three regions, and 901 ms with four.
The early `since` did not recur, and its cause was not found.

## What the fault test does not reach

Scripts on the real programs found two wrong answers, both while regions are joined.

- **History in a new region.** A follower with no fixed time is given only the leases that its peer has in memory, and nothing recorded where those began. An hour-old import
  then had a final answer without its callers, and no `region_added`. Copying the archive would name them, but at 360 events a second that is 900 million events. So the follower logs the listing's start as the peer's `Since`.
- **Two clusters with one name.** `regions add` took addresses of both, and the wrong one gave a final answer with no callers. Heartbeats now carry the cluster's id. Holding a peer to the id
  that it was added with would make every restore need a command in each region. So two that work make it out of reach, and a stale node counts only if its cluster was the last to work.
  A first rule compared only the nodes that answered, and so still used a leftover node once the real ones were down.

A cut of 5 minutes over four silences and a restart ended exact 9 s after the last source returned. Cuts through a restore drew no false edge, and a node with 2% of its CPU made no other region's answer partial.

## Four more short runs

Two of them failed. In both, a node that had just restarted took a peer's part of an answer before that peer's first heartbeat, and so left out a region
that only the peer knew. No region is now asked before it has been heard.

One also broke `never-back`, probably with an answer that had been kept for 2 s. The record lacked the `Age` header, so that is not certain. It now has it, and such an
answer is held to the watermarks of the time at which it was worked out. That is looser for kept answers, and trusts their `Age`.

## Failures on a loaded machine

A run failed with edges that were confirmed by a window which their answer called open. Its record was lost. The check was right, and pauses put into the reads brought the same breach back.
A question took its labels from one view of the control log, and its own region's share took a second view a moment later. If a window settled in between, the rows were further on than the labels.
That moment is long after a restart or a pause, or when the question is asked again. The edges were true, so no ghost was confirmed.

| Option | Verdict |
|---|---|
| Let the check take any true edge, as it does for the fleet | One region would promise less than one cluster |
| Raise the labels to the share's | Each later round of the answer would raise them again |
| **Draw the region's own shares at the question's view** | It is what one cluster does |

Reading the code for the same mistake gave six more. No run was seen to meet them, and each has a test that fails without its fix.

- The list of peers came from a later view too. A node that was stopping, or had just retired a peer, left it out.
- A partial answer called windows settled that a lagging copy had read as open.
- If replicas never agreed, parts that were drawn at different watermarks were added up.
- A node did not say that it was behind if a peer's share was stale too.
- A restored peer took the watermarks back with no warning until its new cluster was logged, if the range began after the restore.
- `Age` left out the time that a kept answer had taken to work out, which was up to 3.6 s.

The test had its own mistakes.

| Mistake | Evidence | Now |
|---|---|---|
| The closing questions before the restore went to one node after another, while nodes were being killed | They took up to 145 s of the 180 allowed. With pauses put into each read, four runs of four ran out | The same questions go to all nodes side by side |
| The silence could end before any answer had to name its source, so a planted lie could pass | After a gap of 3.5 s, answers are due only from 17.5 s on, and nine in ten are not in the sample | The silence lasts until one is due, and that one is in the sample |
| An open row at a proxy was held to calls that went to other backends | One run, in a window that was 0.07 s old | It is held exactly to the calls to its own targets |
| A partial answer about one region was not allowed the logged watermarks that the fleet's is | Reading | One rule for both |
| A kept answer had to know of cuts and restores since it was made | Reading. One run had 70 kept answers, the oldest of 6 s | Each check goes by its `Age` |
| A disk was copied 100 ms after its node was told to stop, whether or not it had | Reading | The copy waits for every thread |

Checking a record with its lies took over 440 s of CPU and 16 GB. Most of that went into working out the same owners and purposes again, which are now kept.

These runs had load averages of 110 to 260. *With pauses* means a build in which one round in twenty of a question that is not final waits for up to 0.7 s.

| Build | Runs | Failed |
|---|---|---|
| 69050a60 | 3 | 1, by `failing-agrees` |
| 69050a60, with pauses | 1 | 1, by `confirmed` 237 times and `failing-agrees` |
| With one view for each answer | 18 | 1, by the checker's mistake about a proxy. That record passes now |
| With that mended too | 7 | 0 |
| With one view, pauses, and closing questions side by side | 9 | 0 |

Side by side, the closing questions took 25 to 80 s. The slowest run had two shared cores.
