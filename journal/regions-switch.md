# Regions are switched off

**Problem.** Regions were built on the verdicts of 0.5.0. Release 0.5.1 added the search for stopped relays, which
needs evidence that a region's share of an answer does not carry. We knew because the tests of `internal/query`, run
through the code for regions, failed in 20 of 231 cases: in a region, the page for a stopped relay vanishes.

**Options.**

| Option | Cost |
|---|---|
| Carry that evidence in shares | It would be written twice, since the verdicts are about to be replaced |
| Cut regions out | About 12,000 lines leave and come back, and the formats change twice |
| Ship them with a warning | A missed page is a wrong answer, with or without a warning |
| Refuse them, but for tests | Users wait |

**Choice.** The last. `serve --region`, `up --regions`, `demo --regions`, and naming or adding a region on a running
cluster are refused, unless the node has `--unfinished-regions` or `LEASEMAP_UNFINISHED_REGIONS=1`. Retiring a region
is always allowed. The switch went once every verdict was drawn from recorded outages, which each region sends with its share.
