# Judging verdicts by what happened

## The problem

The tests of verdicts compared the product with a second copy of its own rules. Both agreed that a crashed service behind a gateway was healthy.

## The test

`TestGeneratedIncidentsAreToldAsTheyHappened`, in `test/e2e`, plays seeded incidents on a real cluster. Each has a layout of middleboxes, a fault, a background of failures, and perhaps a gap in the data: a late lease, a slow probe, a late batch, or calls that are only witnessed. It asks only what the incident's own story implies. Victims are in trouble in every view, an outage that goes on pages and is never over, one that has ended has its times, a healthy service has no page and no warning, and steady calls never surely fall. Pages are worked out from scrapes every 30 s, with the shipped rules' waits.

## Measured

Incidents that broke each rule:

| | Hidden outage | Missed page | False end | False all-clear | Sure fall | Needless page | False alarm | Wrong times |
|---|---|---|---|---|---|---|---|---|
| c097749f, seeds 1000 to 1249 | 116 | 46 | 40 | 23 | 15 | 3 | 3 | 1 |
| aabd359b, seeds 1000 to 1999 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

An earlier run of seeds 1000 to 1499 failed on seed 1276: three strays in the last 30 s hid a brief outage. That was fixed before the run above. The 80 seeds of the default run found two more mistakes in the fixes: a field that the encoder left out, and strays at a backend that hid a brief outage at its front.

## Along chains

`TestGeneratedIncidentsAlongChainsAreToldAsTheyHappened` has ten chains of gateways, proxies and fronts. A middlebox gives up, retries or refuses, or the service crashes. Or nothing is wrong: a job ends while health checks go on, a probe stops, or a canary goes idle.

| Missed pages, and needless ones | The first test | Along chains |
|---|---|---|
| c097749f, seeds 2000 to 2249 | 50, 4 | 151, 12 |
| af2c83e2, the same seeds | 2, 0 | 127, 12 |
| 6ec08734, seeds 2000 to 2999 | 0, 0 | 0, 0 |

The last run broke no other rule either.

## Ports, and evidence that grows old

Three more tests, `TestGeneratedOutages…`, have callers that give up and lookups that end, several ports of one relay with up to two outages each, and one port that is given up. The second also has ghosts, and checks the export and the command.

| Incidents of seeds 5000 to 5999 | d19930d4 | 5a2093e1 |
|---|---|---|
| Callers give up: missed pages, and needless ones | 427, 83 | 0, 0 |
| A port is given up: the same | 376, 0 | 0, 0 |
| Several ports: hidden outages, wrong times, wrong victims | 316, 372, 169 | 0, 0, 0 |
| The first two tests: any rule | 0 | 0 |

An earlier run had a false alarm on seed 5499, which was fixed. The generators leave out the histories that flows can't decide, such as a busy caller that leaves at once. They passed a version in which a tester then found [eight regressions](bugs/sirens-1.md), so they need more healthy stories that look like outages.

## New seeds, after the last change to verdicts

At e0a1b539, seeds 820000 to 820999 were run once, 200 to a cluster, with `-incident-seed N -incidents 200`. The last four tests take only a part of each 200.

| Test | Incidents | Missed pages | Needless pages | Any other rule |
|---|---|---|---|---|
| The first | 1,000 | 0 | 0 | 0 |
| Along chains | 1,000 | 0 | 0 | 0 |
| Callers give up | 1,000 | 0 | 0 | 0 |
| A port is given up | 1,000 | 0 | 0 | 0 |
| Several ports | 1,000 | 0 | 0 | 0 |
| One port, in every view | 550 | 0 | 0 | 0 |
| Stops that flows can't decide | 250 | 0 | 0 | 0 |
| Quiet and partial outages of a port | 125 | 0 | 0 | 0 |
| Refusals at an idle proxy | 125 | 0 | 0 | 0 |

That says nothing of the README's known issues, which the generators leave out. Their calls also come at steady rates. Calls at random times found [a needless page](bugs/pool-pauses.md) that they had passed, and testers found [two](bugs/davits-1.md) [regressions](bugs/davits-2.md) in eedca8a9, which passed seeds 710000 to 710399.

## What it lacks

Faults of nodes. It does not run Prometheus, so it does not cover the rule that leaves out a series of ghosts.
