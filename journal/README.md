# Journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. The figures are
from when each decision was taken, mostly on a busy machine. [Performance](../docs/performance.md) has the current ones.

A section named *Fine points* has the corners of its rule, as of 0.6.0, which the manual leaves out.

Each `bugs/ID.md` is about one bug: who found it, how it showed, its cause, the fix, what that cost, and its test.

The *Kestrel load* is the simulated fleet's: 5M flows a second from 20,000 probes, among 9,000 services on 350,000
containers, with leases up to 90 s late.

| Part | Decision |
|---|---|
| The whole | [Copy leases to every node, attribute at once, and retract](shape.md) |
| | [The baseline, and the gain over it](baseline.md) |
| | [A first outage, from the README alone](first-outage.md) |
| | [Runs of releases 0.2.0 to 0.5.1](earlier-figures.md) |
| | [The ratio to ClickHouse, measured](against-clickhouse.md) |
| | [The work that was set aside after 0.5.0 and 0.6.0](set-aside.md) |
| | [Settings are replicated state](settings.md) |
| | [Founding is a one-time act](founding.md) |
| | [What happens once is recorded, or repaired once](one-time-acts.md) |
| | [What could be deleted for 0.5.0, and what could not](code-size.md) |
| | [Where a flow's cost is left](cost-of-a-flow.md) |
| | [A flow's cost over a whole cycle](whole-cycle.md) |
| | [Making a flow cheaper](cheaper-flows.md) |
| | [The flow's path after 0.6.0](cache-sized-lanes.md) |
| | [A whole cycle of 0.6.1](cycle-of-0.6.1.md) |
| Ingest | [How a probe states progress, retries and spools](client.md) |
| | [Streams, not HTTP, for probes](probe-transport.md) |
| | [A slow clock, or a slow path](slow-clocks.md) |
| | [A probe counts only what it saw](probe-counts-what-it-saw.md) |
| | [Fewer wake-ups](wake-ups.md) |
| | [What refusing costs](overload.md) |
| | [Credit, and live flows first](credit.md) |
| | [One budget for senders](budget.md) |
| | [Keeping within memory and files](limits.md) |
| | [What a flow log stores, and what it works out again](flow-log.md) |
| | [Flows, witnesses and requests share one path](kinds-of-record.md) |
| Join | [An append-only lease table, with an archive](lease-table.md) |
| | [A record for each source's copy of an acquire](rival-claims.md) |
| | [A source rewrites only its own claims](claims.md) |
| | [Checkpoints for busy addresses](busy-addresses.md) |
| | [Using names' ids again, one epoch later](freeing-names.md) |
| | [Which leases may be refused](lease-backpressure.md) |
| | [The table keeps room to end all that it holds](room-to-end.md) |
| | [The lease table is partitioned, and long entries take turns](turns.md) |
| | [Eight-byte slots for addresses](join-table.md) |
| | [A join whose cost follows the work](join-redesign.md) |
| | [Stage 1 on more than one core](more-cores.md) |
| | [Taking a flow log's lead](taking-the-lead.md) |
| | [The cost of stage 1](stage-1-cost.md) |
| | [Rows by port, and an address's last owner](rows-by-port.md) |
| | [A proxy is followed only as declared](following-proxies.md) |
| | [An address index, not a rescan, finds flows to retract](finding-flows-to-retract.md) |
| | [How the watermarks move](watermarks.md) |
| | [Senders that nobody has heard of](announced-senders.md) |
| | [One model of a source](one-source-model.md) |
| Aggregation | [Place hops by the whole hop, not by callee](placing-hops.md) |
| | [Add shards for later windows only](adding-shards.md) |
| | [Large steps travel in pieces](large-steps.md) |
| | [Sorted live windows, pinned by readers](live-windows.md) |
| | [A step costs its own rows](own-rows.md) |
| | [A step costs the bytes of its window](applying-steps.md) |
| | [Questions while an outage is corrected](catching-up.md) |
| | [A history file a minute, collapsed at sealing](history.md) |
| Answers | [Merging, encoding and sharing answers](answers.md) |
| | [What a question for callers costs](callers-cost.md) |
| | [Search 64 names at a time](search.md) |
| | [Memory that follows the answer](wide-answers.md) |
| | [Pauses from large copies](pauses.md) |
| | [Keep doubtful callers in tables of their own](showing-doubt.md) |
| | [A blast radius that can be read](blast-ranking.md) |
| | [Where paths end](where-paths-end.md) |
| | [What an answer admits](doubt-in-answers.md) |
| | [Who is failing now](failing-now.md) |
| | [Judging failures against chance and the usual rate](chance-and-the-usual-rate.md) |
| | [A change at the end of a range](changes-at-the-end.md) |
| | [What a rejected call was meant for](targets-of-rejected-calls.md) |
| | [Judging each outage once](outages.md) |
| | [Judging large windows](judging-large-windows.md) |
| | [The cost of the judge](cost-of-the-judge.md) |
| | [When an outage began](outage-dates.md) |
| | [What counts as evidence of an outage, and of its end](outage-evidence.md) |
| | [Outages that the calls can't decide](outage-limits.md) |
| | [Answers from recorded outages](answers-from-records.md) |
| | [A proxy's backends before any window has settled](backends-in-open-windows.md) |
| | [The deploy or place that an outage shares](causes.md) |
| | [One page for each root, held until it is seen to end](paging.md) |
| | [When the calls leave a page in doubt](page-or-not.md) |
| | [No page is lost](lost-pages.md) |
| | [The map during an outage](map-on-call.md) |
| | [Telling a new caller from a ghost](ghosts.md) |
| Replication | [Direct writes to reused segments](wal.md) |
| | [Check a disk before trusting it](old-disks.md) |
| | [Keep a fence on its own node's disk, and search every order of events](fences.md) |
| | [Judge no order by a copy that may be behind](judging-by-a-stale-copy.md) |
| | [Placing and moving copies](placement.md) |
| | [What grows with the cluster](scaling.md) |
| | [Where the time goes at the fleet load](where-the-time-goes.md) |
| | [Where the fleet breaks](where-the-fleet-breaks.md) |
| | [Bytes between zones](between-zones.md) |
| | [Falling behind, and catching up](under-pressure.md) |
| | [Move slots by load](balancing.md) |
| | [What a node's death costs](losing-a-node.md) |
| | [A slow node steps aside](slow-nodes.md) |
| | [Followers replace a slow leader](one-rule-for-slow-nodes.md) |
| | [A node that is kept from its cores](starved-nodes.md) |
| | [Room for control on a full disk](log-room.md) |
| | [Restore by preparing the founders' disks](backup.md) |
| | [Stale leases after a restore](stale-leases.md) |
| Real inputs | [Knowing that a Kubernetes watch is current](kubernetes-leases.md) |
| | [When a listed tenant has gone](ended-tenants.md) |
| | [The agents send claims, and read nothing of other sources](agent-claims.md) |
| | [Reading Services, pods and nodes as Kubernetes means them](kubernetes-objects.md) |
| | [Rollouts and drains on Kubernetes](kubernetes-rollout.md) |
| | [What the probe reads, and which probe reports](probe.md) |
| | [The probe's tables have no flags](saved-firewalls.md) |
| | [No probe hides a call](probe-witnesses.md) |
| | [What the probe checks, and what it can't know](probe-checks.md) |
| | [Calls through another machine's published port](published-ports.md) |
| | [Staging and naming an import's records](import.md) |
| | [An import is a feed, a span and a digest](import-feeds.md) |
| | [An import sends nothing that a later row can change](import-holds-back.md) |
| | [Reading Hubble captures](hubble.md) |
| | [What captures and flow logs leave unsaid](capture-coverage.md) |
| Operating | [Changing credentials under load](credentials.md) |
| | [Edges for Prometheus](edge-metrics.md) |
| | [A warning says what to do](advice.md) |
| | [Questions over the Model Context Protocol](mcp.md) |
| | [Packages and an image, with no daemon](packages.md) |
| Testing | [A fleet whose truth is arithmetic](fleet.md) |
| | [Simulating the whole cluster](simulation.md) |
| | [Incidents whose truth is known](generated-incidents.md) |
| | [Random fleets on a real API server](random-fleets-of-0.5.1.md) |
| | [CI in four lanes](ci-lanes.md) |
| | [Runs of the fault test](fault-runs.md), [with claims, a front and witnesses](fault-runs-0.5.1.md), and [of the merged checker](fault-runs-0.6.0.md) |
| Scopes, regions, logs and operations | [What one region can't tell alone](across-regions.md) |
| | [Copying leases between regions](copied-leases.md) |
| | [A copy is a log](copies-as-a-log.md) |
| | [The fault test across regions](fault-runs-across-regions.md) |
| | [The fleet load and its incidents](fleet-incidents.md) |
| | [The fleet's watermarks](fleet-watermarks.md) |
| | [Counting each line of a rotating log once](following-logs.md) |
| | [Installing the agent with `go install`](go-install.md) |
| | [A Helm chart in place of the manifests](helm-chart.md) |
| | [Following Hubble Relay](live-hubble.md) |
| | [Strays, refusals and meshes in a Hubble stream](live-hubble-strays.md) |
| | [A lease source that outlives its zone](standby-source.md) |
| | [Answers for the whole fleet](merged-answers.md) |
| | [What restores, imports and gaps can't show](missing-facts.md) |
| | [An answer's rows count its own edges](one-read.md) |
| | [Parking the flows in doubt](parking.md) |
| | [Checking the promises of 0.5.0](promises.md) |
| | [A zone's return, and what status says of a large fault](recovery-and-status.md) |
| | [Why regions were switched off](regions-switch.md) |
| | [Counting requests, which have three ends and take time](requests.md) |
| | [Counting each span once, and never as a volume](spans.md) |
| | [Telling slow requests from usual ones](slow-outages.md) |
| | [An unanswered call belongs to whoever last answered](unanswered-calls.md) |
| | [Rolling upgrades](rolling-upgrades.md) |
| | [Formats that had changed under 0.6.0's numbers](formats-after-0.6.0.md) |
| | [The bounds of the judge](bounds-of-the-judge.md) |
| | [Outages and answers across the upgrade from 0.6.0](outages-across-an-upgrade.md) |
| | [What broke first](roots.md) |
| | [Runs of release 0.5.0](runs-of-0.5.0.md) |
| | [Scheduled backups to object storage](scheduled-backups.md) |
| | [A silent lease source holds only its scope](scopes.md) |
| | [A listing is fenced and complete](fenced-listings.md) |
| | [Every rule about fixed time goes by the source's own](own-fixed-time.md) |
| | [Readers share work](shared-answers.md) |
| | [What is kept for questions](kept-view.md) |
| | [What holds a node's memory](a-nodes-memory.md) |
| | [A question costs what it asks about, and a crowd starves nobody](what-a-question-costs.md) |
| | [Tests in five minutes on two cores](short-tests.md) |
| | [Sign-in that outlasts an incident](sign-in.md) |
| | [A lease agent is sure only of what it watched](watched.md) |
| | [A controller is known by the address that it publishes](ingress.md) |
| | [What a lease agent states as its scope](source-scopes.md) |
| | [Teams, tiers, zones and versions](teams.md) |
| | [A record of services on machines with no probe](unprobed-record.md) |
