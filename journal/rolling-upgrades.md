# Rolling upgrades

## The problem

Every upgrade up to 0.5.0 stops all nodes, so the map goes dark for its own maintenance. Each release wrote its new formats from its first moment, and
peers refused any version but their own. Release 0.5.0 can't roll from 0.4.1, but it must already hold whatever the next release will need of it.

## The decision

The roster has a cluster version, and each member's build with the range of versions that it runs. An operator's order raises the version, if every member
answers and runs it. The store and the backup both had format version 6, so that became the first cluster version, and they have no number of their own any more.

The invariant is that whatever a node holds or sends is of no later version than its data directory is marked with, and that only a build which runs that version opens the directory.

| Question | Chosen | Rejected |
|---|---|---|
| Who raises the version? | An operator, as CockroachDB allows | The leader, once all can, as in etcd. The way back would close as the last node came up, before anyone had seen the release work |
| Where is it kept? | In the roster, which knows the members | In control, which would have to be told of joins and removals, and could race with them |
| How does a node learn it? | From one byte in every frame, before it takes the frame's items | From the roster's log alone. Groups are not ordered among themselves, so a flow log's new entry can come first |
| | | In two phases, with every node confirming before any writes. That needs more state, and a disk that is put back from before its confirmation would still be unguarded |
| What does a restore give? | The backup's version | The build's newest, which would finalize by accident |
| What do regions speak? | The lower of their two versions | One version for the fleet. A region must be able to finalize while another is out of reach |

A member's recorded build is up to a second old. So a node is not healthy until the roster has its build, and a roll that waits for health leaves the record true.
The record alone proved too weak: an order that came just after a node was stopped, paused or cut off was carried out, and that node could not go back. So the node that
takes the order first greets every member, and needs each one's build within 3 s. Its refusal goes into the order's ticket, so every copy of the order has one outcome.
A node that goes back after it has answered stops at its first frame of the new version, having stored nothing of it. It needs the new build again.

## Tests

The roster is compared with a model of the rule on 200 drawn histories. A seeded simulation changes builds and finalizes among crashes, partitions, and old, empty and full disks, and
searches each disk for a format that is later than its mark. It passed 200 seeds. With the frames' byte left at zero, which is the design of the roster's log alone,
it failed on only 1 seed in 40. So that race also has a directed test, which that fault fails.

The test on real programs builds a next release with `go build -overlay`, so no program that ships has a false format. At version 7 it inverts every CBOR message
and each request between regions, and raises the step's version. Made to write those from its start, it took both old nodes down, and the test failed.
It also failed when its probes dropped one flow in 250. A stand-in can't show that the real next release keeps the rules, so that one should roll from the released 0.5.0.

## Measured

Each run rolls forward, back and forward, finalizes, and tries the old build. Addresses change hands every 3 s, and leases come 2 s late. Every final window was exact at every node.
The delay is from a new caller's one flow until an answer has it, and in the other region if there are two. The limit is 5 s.

| Run, on a shared 32-core machine | Runs | Load average | Median | Worst |
|---|---|---|---|---|
| Three nodes, 20,000 flows a second | 3 | 273 to 325 | 0.33 to 0.39 s | 0.69 s |
| Three nodes, about 450,000 flows a second | 1 | 136 | 0.34 s | 0.74 s |
| Two regions, 20,000 flows a second each | 3 | 196 to 285 | 0.42 to 0.46 s | 0.86 s |
| Both of the smaller runs at once, on two cores | 1 | About 200 | 0.44 to 0.49 s | 0.88 s |
| Both at once, with the senders and readers under the race detector | 10 | Up to 325 | 0.40 to 0.53 s | 3.2 s |

The command is `go test ./test/upgrade -v -run RollingThreeNodes -agent PATH`, or `RollingTwoRegions`. No roll was measured at the full load, or with TLS.

## Fine points of the upgrade tests

| Fixture | Holds |
|---|---|
| `entries` | A cluster that grew from three nodes to five, killed early in a slot move. No group has a snapshot |
| `snapshots` | The same, killed later in the move. The groups have snapshots, and entries after them |
| `backup` | A backup archive |
| `regions` | From 0.6.0 on: two regions, one with snapshots and one with only entries, and a backup. They have ongoing outages of flows and of requests, parked flows, a retired source's tombstone, teams, an expected failure, a spool of requests, and the directories of a log reader and a static source |

The clusters have history files of every span, a lease archive, notices, late batches, windows in every state, a source in every slot, and a probe's spool. From 0.3.0 on they also have failed flows, two networks, ranges, rival claims, readiness, a blind probe, a partly late batch, changed settings and a lifted fence. From 0.5.0 on they have claims in an open epoch, a front, witnesses, an import and an announced probe. From 0.5.1 on they have undirected flows that failed. Each fixture also has a record of what was sent and answered.

On every node, the windows and late flows must equal a recomputation, and the watermarks, notices, holders, sources, settings and watched time must be what the release said. From 0.5.1 on, so must each window's edges and relays, open or not. Repeats must get their verdicts. Then the cluster takes more, makes it all final, is killed, and is checked again.

One generated history of flows, events and claims is also played in three orders to a cluster that is killed, and later restored. Its final windows must equal one recomputation. With `LEASEMAP_OLD` set to the last release's program, the cluster begins as that, and the kill is an upgrade. `.ci/run upgrade` builds that program from the repository's history, and does so.

Three nodes, and then two regions, also [roll](../docs/upgrading.md) under load to a stand-in for the next release and back, and are finalized. That takes two minutes:

```sh
go test ./test/upgrade -run Rolling -agent /path/to/leasemap-agent
```

The directories of earlier lease sources are in `agent/internal/ledger/testdata`. That package's tests open each against a cluster that holds the events which it had sent.

A roster names its nodes' ports. So on Linux the test runs in a network namespace if it may, and otherwise waits for its ports between 17000 and 17502.

## Fine points of what the next release must keep to

- If it writes anything that 0.6.0 would misread or drop, it raises `compat.Newest`, and still runs version 8.
- Until `Host.Version` has risen, it stores and sends only what 0.6.0 would, and refuses input that needs more. It goes on reading the old formats.
- Whoever proposes an entry chooses its rules, and the entry names them. Applying one never consults the version, which rises at a different moment on each node.
- Peers' hellos, frame headers, greetings with their roster, and regions' heartbeats stay readable by 0.6.0.
- It speaks to another region in the version that the request's `Leasemap-Version` names.
- Its agents go by `cluster_version` in `/v1/routing` before they send anything new, or store what 0.6.0's can't read.
- It takes all of 0.6.0's flags and requests.

[`test/upgrade`](../test/upgrade/rolling_test.go) rolls nodes and regions under load to a stand-in for such a release.
