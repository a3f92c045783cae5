# The work that was set aside

## After 0.6.0

Release 0.6.1 has only fixes. Commit 409b11b0 holds the work that followed 0.6.0 (f753c04f), as one commit, since its own history was lost. So the hashes that this journal
gives for that work name nothing here. Its fixes, speed-ups, renames, manual and packages stay. Each feature left in a commit of its own.

To bring one back, run `git revert` on its commit, and take those that share files in the opposite order to this table's. Expect conflicts in the changelog.
**A feature that stores or sends anything then needs a cluster version of its own,** since it was written when [0.6.0's formats could still change](formats-after-0.6.0.md).

| Feature | Commit | State | Open bugs |
|---|---|---|---|
| [Slow outages](slow-outages.md), durations and `slow-after` | 0ad324dd | Built and tested. Revert it after the traces and the deploys. It changes deltas, the judge's state and the settings | A stream that nothing marks can be slow (spans-unmarked-streams). A path that is slow each night pages each night (spans-nightly). `recompute` can differ after `slow-after` is set back (spans-setting) |
| [Deploys](causes.md) on outages, changes and the timeline | 9a4bf9e5 | Built and tested. It adds versions' history to the lease table | A mild fault is `confined` to a version that gets nearly all calls (even-skew). An outage that is judged late has no versions (late-causes). deeds-8 and deeds-15 date versions wrongly |
| [The MCP agent](mcp.md) | 9d036f0f | Built, and tested with the protocol's Go client | None known |
| The Alertmanager file, the outages dashboard and the chart's `monitoring.rules` | 346b6e4b | Tested against a real Alertmanager. The dashboard's queries were run, and it was never seen in Grafana | None known |
| [`/v1/batch`](kept-view.md#a-page-makes-one-request) | 7846bf10 | Built and tested. It saves requests, and no question's work | A proxy that lists paths blanks the web map until it passes this one |
| [Ingress and Gateway API objects](ingress.md), and teams from controllers and namespaces | c98c59b7 | Tested against a real API server, and no real controller | A controller that gets another's address looks like an application |
| [The agent for traces](spans.md), and spans | 2475e3f5 | Tested against OpenTelemetry's SDK and Collector. Its bit in a request's status has since gone to `interrupted` | A span can count beside its request's line (spans-covered). A gateway with no route pages beside its backend (spans-unrouted). A sampled caller's failures page at 5% of the spans |

These are new since 0.6.0, and stay because a fix can't do without them.

| What stays | For |
|---|---|
| An outage's `shared`, `shared_by` and `pages_as`, the failures by IP and the workloads' labels in the judge | One page for a lost zone, machine or region (zone-loss) |
| `or_root`, `may_be_root` and two excuses | Answers that claim neither of two histories |
| A request's `interrupted`, `stalled` and `silent_seconds`, and the warning `replies_interrupted` | logs-broken-reply, k-27 and logs-stale-endpoint |
| `serve --replacing` | backup-5 and shifts-1 |
| `leasemap-agent logs --last`, and `scope_overtaken` in answers | tails-4 and deeds-4 |
| `IsFinalized` in the Go client | Sending nothing that 0.6.0 can't read |
| `park-budget auto`, `ranges` and `parked_requests` in answers, a ticket for a change of regions, a forwarded call's `onward`, and `LeasemapClockBehind` | Known bugs of parking, ranges, delayed orders, published ports and clocks |
| `bench --zones` and `leasemap_other_zone_bytes_total` | The benchmarks |
| What to do, at the end of each warning | It is text, and nothing that a user can call |

## After 0.5.0

Release 0.5.1 has only fixes. Commit 63cf28fe holds the work that was done after 0.5.0 (c097749f), as one commit, since its own history was lost.
Commit d5354d12 sets the tree back. Reverting that brings the features back, and will conflict with the fixes that have been taken from 63cf28fe since.

That tree passed the full CI twice and failed it once, in a browser test that [raced the demo's clock](bugs/demo-test-1.md). It calls itself 0.5.0, and
its formats reuse that release's version numbers for other bytes, so they must be numbered anew. The figures are from its own journal, and were not measured again.

| Feature | State in 63cf28fe |
|---|---|
| Scopes and parking: a silent lease source holds up only its own addresses | Built. Five of 48 generated histories differ from their recomputation after a restore. Measured at 500,000 flows a second |
| Regions | Built, with a fault test. It met its goal in a cut, and missed it in a drain (99.63%) and a reboot (62%) |
| Access logs | Built. Errors behind a middlebox with no log page the middlebox, and not the service |
| `failing`, `path` and `unused` | Built. Some cascades give a needless root |
| Teams and tiers | Built. A service that moves to another source keeps both teams |
| Live Hubble | Built, and tested against Cilium's own servers. It had little independent testing |
| Rolling upgrades | Built, and tested at 20,000 flows a second a region against a stand-in for the next release |
| A Helm chart | Built. It has not run on a real kubelet |
| Scheduled backups to S3 | Built, and tested against SeaweedFS only |
| Sign-in by OpenID Connect | Built, and tested against a stand-in provider only |
| Kept answers for a busy node | Built. One from before a cut is stale, but not partial |
| `go install` outside a checkout, and a shorter manual | Built |

### Brought back for 0.6.0

One revert, 6de79cbf, brought it back. Taking it feature by feature had nothing to cut along, since most of it is edits to existing files with no history.
The text merged quickly. The work was in what merged cleanly and was wrong: some thirty places where a fix of 0.5.1 assumed one fixed time,
or one kind of record. [Each source's own fixed time](own-fixed-time.md) has most of them.

| Left out | Why |
|---|---|
| Holds, a redesign of closing | 0.5.1 had fixed the same bugs another way, and its rules must stay to replay its logs |
| The second rule for spared relays | It trades a needless page for a missed one |
| The guess at the gaps between scopes | It can give a wrong owner. No scope now means every address |
| The shorter manual | It lacks the facts of 0.5.1 |

Regions stay [switched off](regions-switch.md). [`dropped-tests.txt`](dropped-tests.txt) lists tests of either parent that are gone, each with its reason.
