# A blast radius that can be read

**The problem.** In the Kestrel fleet, a database's radius listed 8,952 of 9,000 services. The list went by depth and then by flows, so a
failing or quiet caller could be thousands of rows down, and nothing said where it stopped mattering.

## Options

The figures are for `payments-db`, `checkout`, `auth-db`, `catalog-db` and `billing-cache`, within three calls, from `leasemap simulate`
with three to five minutes of flows. The first two options ran on seed 1 at 200,000 flows a second, without `billing-cache`, and the third on
seed 77 at 500,000.

| Option | Result |
|---|---|
| By depth, then flows, as in 0.2.0 | 8,952 rows for each |
| Rank by dependence, and fold what is reached *only* through a hub | Folded **none** of 8,952 |
| **The same, but a path under 1% does not keep a service out of a fold** | 354 to 679 rows that matter, 253 to 3,182 faint ones after them, and 5,214 to 8,020 beyond 40 to 115 hubs |

**The wrong guess** was that every path runs through one shared service. The fleet has 298 services with 180 callers or more, but the others are
connected well enough too: each service also has some path that avoids them all. Those paths are worthless. Only 313 to 462 services depend
on theirs by 1% or more. So the fold needs the threshold, and the threshold does much of the work.

Of the first 20 rows, 16 to 19 depended by 10% or more in the old order, and all 20 do now. That is a small gain, since busy direct callers were
first already. But one of `catalog-db`'s first 20 had been row 440.

## Choices

**Dependence is of one path.** It multiplies each caller's share of its own flows along the path, so a reader can check it against the callers'
pages. Summing over all paths was not built: no row could show what its number came from.

**The ranking has its own paths.** A shortest path often goes through a hub when a longer one carries far more. The search keeps each service's
best path at each depth, so it still reaches just the services that a breadth-first search does. A test holds it to that on random graphs.

**A confirmed direct caller keeps its direct call,** however small its share. Shares measure traffic, and a service can die of a rare call.

**Quiet counts only near the trouble.** In a large fleet, some rare caller of almost any service has been quiet for five minutes. It goes first
only if it called the failing service, or one that is itself failing or quiet.

**The old lists stay.** `confirmed` and `doubtful` keep their order and their shortest paths, and `ranked` is beside them. Their searches now
run only as far as they are needed, which pays for part of the new one. A radius of depth 1 now reads the whole graph, for the shares.

## Patterns

A pattern becomes a set of ids, which the shards test rows against. Asking once for each member would cost a round for each of thousands, and
filtering the whole graph at the asker costs as much as asking for all edges; neither was built. A real name wins over a pattern, so no
question changes its meaning and no escape is needed.

## Fine points of the ranking

| Order | Rows |
|---|---|
| 1 | The path's first call is failing now, or is hit |
| 2 | Quiet: it has stopped calling the service, or one that is itself failing or quiet |
| 3 | The other direct callers, and longer paths with a dependence of 1% or more. Those that are confirmed or likely real come first, by dependence |
| 4 | Faint: a dependence under 1%, or a possible call, or a quiet one to a service that is not in trouble |
| Folded | Its strongest path goes through a *hub* with a dependence under 10%, and any other is faint. Each hub has one line. A hub has calls from at least 20 services, and from 2% of all that make calls |
| Folded | Reached only through a likely ghost |

*Dependence* is the share of a service's flows that go to the next on its path, or of its logged requests if that call has any, multiplied along the path. If half of web's flows go to cart, and 40% of cart's to the database, web depends on it by 20%. It measures traffic and not need: a service may die of a call that it seldom makes. So a confirmed direct caller is never faint or folded.

To look inside the folds, filter by any name on a path (`--match dns`), list one length of path (`--distance 3`), or open the ghosts (`--ghosts`). The map draws the first paths as a tree.

Paths end at a [range](../docs/addresses.md#ranges), a `node:` name and `(unattributed)`, since each is many programs: a job that uploads to `internet` does not depend on the shop that `internet` calls. A service is a range if a lease gave it a prefix in the time asked about. The answer names the ends that have callers. `--through NAME` follows one, in `blast`, `path` and `export --blast`; it takes a pattern, and may be repeated. If such an end is all that keeps `path` from finding a chain, it warns and exits 3.
