# Teams, tiers, zones and versions

## The problem

In a trial with labelled pods, an answer named the failing service but not whom to page, and nothing showed that only a new version or one zone failed. Only the options in bold were built.

## Team and tier

| Option | Verdict |
|---|---|
| Labels on each lease | A service whose pods are all gone has no team just when it is wanted, and last week's answer names last week's team |
| Claims with times | Finality would wait for a label |
| **Each source's last word on each service, in control's state** | No history and no wait. A filter becomes a group of ids, as a pattern does, so the shards did not change |
| Fields on every row of an answer | A dozen row types and their encoders. One map by name serves all |
| Ask the other regions for their labels with each question | A filter would need a further round, and a lost region's services would lose their teams. They are copied with its leases |

Sources that disagree are all shown, since picking one could page the wrong team in silence. Within one source the newest running pod decides, or a rollout that changes a team would page two.

A source's word on a service that had moved away stayed beside the new one's. It now lapses while that source has had a lease for the service and has none, and another that has labelled it has one. An inventory that never ran the service still counts, and a service that is down everywhere keeps its last team.
Having the agents say so was not built: that leaves out other senders, and pods that go while an agent is stopped. The cluster reads its lease table every 10 s instead, and only while sources disagree or have yet to lease what they have labelled.

`failing` is narrowed after its roots are found. Narrowing the graph first would make every team's own service a root. A misspelt team is refused, since an empty list would be an all-clear.

## Zone and version

Counting them in the shards would take up to nine times the rows for three zones. **They are labels of a lease, and `explain` reads them with the raw flows**, as it does a node. So a flow costs nothing more, and the breakdown reaches only as far back as raw flows are kept.
