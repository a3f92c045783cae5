# Telling a new caller from a ghost

## The problem

In a redeploy, the one new caller that caused an incident sits among thousands of ghosts until its window settles. An address that has changed hands can be told by its conduct: most of its flows fall on calls that its supposed owner never had. But one address's flows are spread over all flow logs, and only the shards know which calls are usual.

## Where the evidence is gathered

Only the last was built. The others were set aside by arithmetic.

| Option | Why, or why not |
|---|---|
| Read raw flows when someone asks | The whole graph needs 100 s of flows, 500 million of them. |
| Each log judges its own flows | With 33 logs, a log sees under one flow a second of the mean address. |
| Sample all flows | A new caller makes 30 flows in 15 s, and most ghosts have under ten. |
| **Logs send every stray and a sample of the rest to one judge** | A Bloom filter of the settled hops sorts the flows while they are counted. About one in 20 is a stray in a redeploy. |

A replay outruns the filter, and a new judge has nothing. One mechanism serves both: the judge keeps a cursor in each log, and a log reads again the open blocks that it has no notes on. Only replays [still do](whole-cycle.md#labels).

## Which flows make an edge real

Both rules first set aside the flows with an address that is out of character.

- **Disjoint:** four flows with no address in common. It is in commit a20c1ec, and b635036 removes it.
- **Cover:** each address earns trust by going on with its usual calls. An edge is real when a weighted vertex cover of its flows needs too much trust to be wrong.

Replays of 115 s at 350,000 flows a second, on fleets of 630 services with 157 new callers; one run each. The cover rule is as of commit e336156.

| Fleet | Disjoint: new callers found; ghosts called real | Cover |
|---|---|---|
| Kestrel, seed 21 | 141; 0 of 15,786 | 157; 0 of 15,380 |
| Drawn, seed 22 | 157; 0 of 4,289 | 157; 0 of 3,826 |
| Drawn, seed 23 | 157; 0 of 399 | 157; 0 of 418 |
| Drawn, seed 24 | 141; 56 of 32,317 | 51; 14 of 33,089 |
| Churn, seed 25 | 104; 536 of 195,015 | 27; 0 of 193,654 |

A new caller whose pair is already confirmed counts as found, which is most of the cover rule's 27. The disjoint rule can never find a service of one workload, and it goes wrong under churn. The cover rule goes quiet there, which is the better failure.

## Wrong guesses

- **A fresh lease can be trusted.** A source that has just started leases every address at once, so only 5% of the ghosts were named. A lease is now fresh only if it began after the settled windows.
- **One address in character is enough.** Two tenants may share nine tenths of their calls, and 2 ghosts in 1,000 passed as real. One address of a larger service now earns full trust only slowly.
- **An address out of character has changed hands.** Where edges last two minutes, all are out of character, and 9% of the real edges were called ghosts. No edge is now called a ghost while over 25% of the flows are strays. At 40%, 12 of 157 new callers still were, in a live run.
- **Amid many strays, an address should keep all its base trust.** Drawn fleets then had up to 1.8 ghosts in 1,000 called real. It keeps half.

The thresholds were set on these seeds. [Performance](../docs/performance.md#ghosts-and-new-callers) has figures from others.

## Breaking an edge down

Sending more samples to the asker would bound a busy edge's breakdown at a fraction of a second. So each log sums its own flows by workload, node, port or address, for as long as a search may take, and the answer says how many of the edge's flows that was.
