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

The thresholds were set on these seeds. [Performance](earlier-figures.md#ghosts-and-new-callers) has figures from others.

## False ghosts where calls drift

In a drawn fleet whose edges last two minutes (seed 442), 15 of 157 new callers were still called ghosts after 5 s. The grader was right. The gateway kept the fleet's strays under 25%, so it was not restless, while a quarter of its addresses had become suspects.

To try rules quickly, a throwaway harness fed the simulated fleet to three joiners and a judge in one process, without corrections. It gave 43 false ghosts on that seed, and 1 to 3 on four of twenty others. The evidence showed two causes. Addresses lose their usual calls one by one. And one that always has a fifth of strays becomes a suspect whenever the sample passes over its usual flows for a second.

| Rule | False ghosts after 5 s, on seeds 442, 4, 11 and 16 | Kestrel's ghosts labelled |
|---|---|---|
| Most flows are strays | 43, 2, 3, 2 | 94.1% |
| **And the usual flows for each stray fell abruptly, by four times and eight samples** (53dc765) | 0, 0, 0, 0 | 90.4% |

The ghosts that are lost had been found by the same luck. A limit on the share of suspects would not do: a heavy redeploy has 13% (seed 8), and seeds 11 and 16 went wrong with under 4%.

The opposite error showed on seeds 4 and 6, where a new tenant shares the old one's busiest call, and so keeps 99% of its flows usual.

| Rule | Ghosts in 1,000 called real, on seeds 4 and 6 |
|---|---|
| Neither | 1.2, 1.4 |
| Less trust for an address of a large service with varied strays | 0.8, 1.3 |
| **No trust for one with varied strays whose flows have grown four times under one lease** | 0, 0.2 |

In live runs seed 6 still has one or two new callers that are ghosts after 5 s. The one that was looked into showed a single flow after 7 s, on an address with no usual flows: a ghost's, while the caller's own had not reached that edge. The grader does not tell those apart.

Two more faults came to light. A source's first listing counted as a short lease, so every recycled address was restless, and no new caller through a redeployed gateway was found real: 269 of 300 became 299 (26a701c). And a replay could learn the usual hops from its first second's flows: 5 of 40 replays found too few new callers, and then none of 40 (de2bbe3).

## Missed flows

One missed stray may be a pair's only real flow. So every way to miss one now moves the same mark, before which no range has ghosts: a block without notes, a page too old for the judge, a pair that does not fit, and a sample of the strays (2f0a13c). A block counts as missed once any shard may have it. It used to wait for all.

One way is left. A pair keeps 16 unexplained flows, and 4 of an interval. A real caller that calls only once, just as a ghost's address is about to be found out, may not be among them.

## Cost

In ns a flow at 5M flows a second, in the harness, on a shared machine so loaded that the same build varied by a fifth. They cover the judge and the notes' transport. Rows at other scales keep the flows for each address the same.

| Change | Calm | Redeploy | |
|---|---|---|---|
| Before | 18 | 63 to 67 | Without answers, which weighed the pairs |
| Prefetching in huge pages, pairs in a hash table, pages not in CBOR, and every open pair weighed four times a second | 7 | 56 | The first three were not measured apart. Weighing was half |
| Weigh less often with age, and stop at an end without trust | 7 | 31 | b932f4f has both rows, and a filter of suspects that spared the other end's lookup |
| Hold only a sample of a suspect's strays against it, found in a small table of their own | 7 | 29 | 6f264cf, which removes that filter. The rule on abrupt changes came between, and adds open pairs |
| Review an address only if its strays outnumber its usual flows, and let quiet pairs rest | 7 | 26 | 57b92f8 |

With the gateway it went from 144 ns for a quarter of the strays to 76 for all of them, and from no ghosts labelled to 98%.

A live redeploy at 5M, on a machine that made the whole flow cost 1,161 ns, took 21 ns in the judge, 3.5 to write the notes, and 2.4 to carry them and copy the labels. **The budget of 12 is missed.** Of the 21, usual flows take 4.7, strays 7.4, and weighing and publishing 3.9. The profile is flat, and mostly cache misses: a usual flow needs one and an explained stray two. Prefetching 24 or 128 at a time, or loading them in a loop, all took 70 to 90 ns each with cold caches.

| Not kept | Why |
|---|---|
| 1.25 samples a second of the mean address, and not 2.5 | It saves 2 to 3 ns in the judge, and brings back 2 false ghosts each on seeds 442 and 4. At 0.8 there are up to 8 |
| Usual flows only of addresses that have strays | Not built. In a redeploy 7% of the addresses have one in each interval, and they are the busy ones. It would save about 4 ns in calm, and needs other counts of each service's addresses |
| Listing only the pairs that are not ghosts | Not built. It needs no table of pairs, but every flow that the judge has not yet seen would be a ghost |

## Labels in answers

A question about one service used to call control's leader. A cache by service would seldom hit, as there are 9,000. Now the judge publishes the records that changed, and each node fetches those twice a second and keeps them as a few sorted runs. A ghost's count is published only when it has doubled. Copying took 1.3 ns a flow on three nodes in a redeploy, and 7 with the gateway.

The price is that the judge weighs pairs that nobody asks about. Where all calls churn it takes hundreds of ns a flow, so it is held to a third of the time, and a restless fleet's strays are sampled.

## Breaking an edge down

Sending more samples to the asker would bound a busy edge's breakdown at a fraction of a second. So each log sums its own flows by workload, node, port or address, for as long as a search may take, and the answer says how many of the edge's flows that was.

## Fine points of the label

An address that has changed hands stops acting like its old tenant. So each address's flows are compared with the *usual* calls of its supposed owner, which are those of the last 5 settled minutes.

| `likely` | Evidence |
|---|---|
| `ghost` | Each of the edge's flows has an address that is *out of character*: most of its flows are on unusual calls, of at least three kinds, and that began abruptly. An address that was released in the last 2 minutes, and has no new lease yet, counts too. |
| `real` | The edge has flows whose addresses go on with their usual calls, or flows on many different addresses of which none is out of character. A new service with a fresh lease is taken at its word, and so is a leased range. |
| Left out | Anything else. |

The label is left out, rather than guessed:

- until some windows have settled with enough flows to show the usual calls, and once settling is 15 minutes behind the flows;
- for an address that has few other flows, that has never been leased, or that changes hands all the time;
- for ghosts, while over 25% of the fleet's flows are on unusual calls and over 25% of its addresses have such flows, or a flow log can't be reached;
- for some seconds after the control leader changes, since the evidence is kept in its memory;
- while control's leader is short of CPU, and on a node that has not reached it for 10 s;
- for ghosts, in ranges with open windows that the evidence lacks: those from before it began, from before a flow log's leader changed, or from while a log was behind.

Labels give way to counts. A flow log gathers no evidence while a count has waited 2.5 s or its corrections are 5 s behind. Evidence is also incomplete beyond 3M unusual flows a second, or 3M unusual pairs. Only a replay's flows are read again, up to the last 40M of each log and the last 2 minutes.

Each node keeps a copy of the labels, about half a second old, so answers don't wait for them. `explain` asks the control leader, and waits up to 0.4 s.

Once an address's late lease has come, the pairs that it made ghosts lose that label until other addresses earn it again. So may other ghosts of the same service that have several such addresses.

A label can be wrong. A new call on a pair that was a ghost keeps that label until its first flow has been weighed, one or two seconds later. A service whose every address starts many new calls at once, and drops its old ones, looks like a ghost. [Performance](earlier-figures.md#ghosts-and-new-callers) has the measured rates.
