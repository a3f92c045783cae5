# When an outage began

## The problem

An outage was dated once, as it was found, from the likeliest sudden rise in its latest calls. A slow decay's first harm is no more than the usual
failures around it, so 180 of 233 victims of decays had a wrong start, and those were nearly all the misses. A lull could date a mild outage
late or cut it in two. And a total outage that grew out of a standing mild one had that one's start and counts.

## The rule

**An outage is one rise from a steady share. It is found by its latest calls, and dated by all of them.**

Each path keeps the counts of the 30 windows before its cells, at about three bytes each, and so does each caller behind a relay. Every two minutes
of an outage's first twenty, the judge fits a rise to its members' sum: a start, a length and a bend. The later calls of a decay give its slope, and
so its start. A sudden rise at the present start stands unless the calls are evidence against it. A member takes the new start unless a sudden rise of
its own fits its calls better. Counts are exact, since the cells come back from the past.

A window in which a relay makes no attempt is no evidence, and has no cell. The calls behind it are kept apart in the same form, and only counted.
The fault test found them missing, 114 of one caller's 283, and new dates were wrongly suspected. No story had checked the counts of callers behind a relay.

A rise to a fifth of the calls ends an outage that had been steady and far milder for 10 minutes, and begins another. So does the fall back.
A younger one was that outage's own start, and only dates its causes and effects.

## Tried

Each row adds to the one before. They count victims of decays with a wrong time, in runs of 380 to 570 stories. Seeds differ between groups of rows.

| Change | Wrong | Why it stayed or went |
|---|---|---|
| Before, even decays only | 97 of 117 | |
| An even rise, and a split wherever the share is 2.5 times its earlier mean | 7 of 13 | Every start was right, but an even rise is always twice its mean, and chance did the rest |
| Compare with the latter half, and add decays that bend and level off | 47 of 202 | None of the even ones was wrong. A straight line through a curve misses by up to 50 s |
| Fit the bend too | 9 of 202 | |
| Other seeds | 14 of 155 | Three decays were two outages: a busy caller's, and later the others' |
| Two mild outages within 10 minutes are one | 9 of 155 | |
| Take the rise's first windows out of the usual share | 9 of 155 | It gained nothing, and is gone |

Callers that fail one after another also sum to a slow rise, which gave a port's victim another port's start in 3 of 80 incidents on a real cluster.
So the members must each fit the rise, and no sudden one at any window may fit better.

Mild outages ended in a lull in 5 of 15 stories. The end was weighed against the last 20 bad calls, which before a lull are a chance peak, and each victim was another
try. It is now weighed against the whole outage's share if that is lower, and a lone victim needs more evidence. That left 2 of 15.
Taking two deviations off that share as well was tried. Quiet services then took twice as many good calls to recover, and paged needlessly in 6 of 20 lost zones against 2.

In 1,500 jumbles of up to eight overlapping faults of any shape, every outage and victim had exactly the counts of its times.

The price, in `BenchmarkWindow` with 12 windows of 300,000 paths, run alternately three times on a busy machine: 24.5 to 25.5 s of CPU against 20.4 to 21.6, a stored state
of 64 MB against 42, and 1.2 GB of peak memory against 0.9. That includes the failures by port. A full past adds about 16 MB more, by arithmetic.

Keeping whole cells for longer was ruled out by arithmetic: about 1 GB at 300,000 paths. Keeping only the failures would lose the victims' counts.

A line through a decay in steps begins before its first step, often by 25 to 80 s. So a rise must also fit the windows around the start that showed, about as well as a step there.
These are victims with a wrong time, before and after, in 40 stories of each kind on new seeds. Someone who did not write the fit wrote the steps.

| Decay | Before | After | Of |
|---|---|---|---|
| Two to six equal steps | 198 | 38 | 269 |
| Even | 25 | 25 | 219 |
| Curved | 7 | 7 | 265 |

Asking only that the windows before that start be no evidence against the rise was tried first. On the first seeds it left 49 of 164, where this left none. There had been 157.

## Measured

These are 38 kinds of story, 11 of them new, run once on new seeds after the last change to a rule: `go test ./internal/outage -run GeneratedStoriesAre -v -first-seed 800000 -stories 1000`.
The author of the rules wrote the new stories. Their decays are powers of the time, from 0.8 to 1.25, which is the family that the judge fits. Decays in steps are not among them.

**4,966 of 5,010 victims with 20 harmed calls have both times within 20 s, which is 99.1%.** It was 96.3% on the 27 earlier kinds.

| Check | Wrong | Of |
|---|---|---|
| A victim is listed | 0 | 5,010 |
| Its times, in sudden faults | 32 | 4,706 |
| Its times, in decays | 12 | 304 |
| A listed victim was harmed | 3, all in partial outages | 5,599 |
| A fault is one outage at most | 2: a decay and a partial outage | 1,048 |
| An outage had a fault; no page was needless; no ghost is a victim | 0 | 1,038; 1,078; 1,000 |
| A total outage pages within 30 s, and until it ends | 0 | 331 |
| One that open windows can't show pages once they are final | 0 | 132 |

| Wrong times | In |
|---|---|
| 14 | Outages of 7 to 12% of the calls |
| 12 | Six decays. The first wrong start of each was from 28 s early to 107 s late |
| 7 | A total outage within a mild one |
| 3 | A quiet caller that moved to a dead port. Its row with `closed_port` and the next count as one |
| 3 | Only rare callers |
| 2 | One port of many, whose callers give up |
| 1 each | All callers give up; one zone's callers; a partial outage |
