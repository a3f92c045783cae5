# What an answer admits

## The problem

0.2.0 counted exactly, and still misled. It called 30 days final on a cluster a minute old. It said "No callers" while the lease that would have shown them was on its way. It forgot a dead service's callers after five minutes, and showed a victim's retries as a surge of 3,186%.

## Time that nobody watched

A window before the first probe does end before `final_before`, so it stays `final`, and gains `unwatched`. A fourth state would have broken every program that switches on the three. The server gives `watched_seconds`, because the commands and the page each had their own copy of the sum, and neither knew about probes.

For a comparison with a half-watched base, there were two readings of "only what is watched on both sides":

| Option | Why, or why not |
|---|---|
| Cut both ranges to the same watched offsets | A caller that came and went in the range's first minutes would not be listed at all. |
| **Take each range's own watched time** | Chosen. A rare caller may then look new, so absence from a partly watched range is doubtful unless three flows were due. |

## Sure and doubtful changes

The first idea was to call a fall sure if the settled windows showed it. But a caller that resumes from a new address has its flows on a ghost, and the late lease undoes "gone". The only bound that holds is that late leases can take any flow out of an open window and put any number in. So no fall in a live range is sure. That alone would bury a real fall among a redeploy's dips, so doubtful changes that the settled windows also show are marked, and come first. `TestNoMoveAmongOpenWindowsUndoesASureChange` reassigns every open flow at random, for 500 seeds.

The rule needs each pair's settled flows. Commit c2a7368 read the settled part of the range a second time. The shards now count the open flows beside the provisional ones, which costs 8 bytes a link and spares a third reading of the graph. The two were not timed against each other.

The Kestrel fleet at 100,000 flows a second, on three local nodes, with 116 looks at `changes checkout` during a redeploy. A look counts if it lists a confirmed caller, with at least 100 flows in the base, as gone or sharply changed. One run of each build:

| Range | 0.2.0 | Now, sure | Now, doubtful |
|---|---|---|---|
| 30 s | 75 | 0 | 0 |
| 1 min | 47 | 0 | 0 |
| 5 min | 0 | 0 | 7 |

Most of the gain is the rule for proxies in open windows, which keeps the callers' edges whole. In the demo, where cart's own flows sit on ghosts, 0.2.0 listed it as sharply down in 16 looks of 116 at 30 s. It is now doubtful, and never sure.

Still open: with thousands of pairs of 20 to 40 flows each, some double by chance, and in a settled range they are listed as sure.

## Since when a caller fails

The first failed window is the obvious answer, and wrong wherever a few calls always fail: it is then the start of the range. So for pairs with 20 failures or more, the engine reads the series and cuts it as a cumulative sum test would. That second reading happens only when some pair is over 5% failed, so a healthy fleet does not pay for it. The 5%, the 20 and the fourfold rise are guesses; no other values were tried.

## The property test

`test/allclear` runs whole clusters with default settings on a simulated clock. Any warning excuses a missing caller, so a warning that is always on would pass. Two things guard against that: each trouble also runs alone, and a healthy cluster must show no warning for eight minutes.

The first version asked about random calls, and only 5 of its 883 answers leaned on an open window. Asking mostly about calls that a trouble had touched found a real fault: a blast radius whose only edge was the service's own had no `leases_pending`.

| Planted fault | Troubles that caught it, of 9 |
|---|---|
| No `not_observed` | 9 |
| No `leases_pending` | 1 |
| No `flows_lost` | 4 |
| A quarter of the `flows_lost` notices dropped | 3 |
| No `probe_blind` | 1 |
| No `sources_behind` | 2 |
| Open windows called settled | 2 |

## A warning that was always on

A database calls nothing, so its page had `leases_pending` at the top for good. The page now shows that warning in place of the empty list.
