# crews-1: a zone that is lost while a copy moves stops that group, for good if the zone's disks are gone

**Found by** a tester, as crews-1. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Kind: hang, and lost data if the zone does not come back.

It breaks R12 ("With three zones or more, the cluster survives the loss of one") and U5. It takes the loss of one zone during any move of copies: a drain, a new node, a replacement, or the moves back after a zone's return. The moment is short for each group, but every move on three zones passes through it.

Run six nodes in three zones. Drain n0 of zone a, and kill zone a 0.05 to 1.5 s later. Every group should have a leader in seconds. Instead one flow log has none for as long as the zone is away, though two of its three copies are up and current. Ingest refuses that log's probes, recent flows are missing from answers, and nothing becomes final. `nodes override` says that no node waits. `nodes remove` of the dead n3 is taken, though the group needs its vote. It showed in 3 of 3 runs with a random delay: at the 9th and 10th try on plain links, and at the 13th with 20 ms links. If a node of another zone was paused until the loss (`HICCUP=1`), it showed at the second try. With the drain finished first, 25 tries of 25 passed.

`replica.nextChange` in `internal/cluster/driver/conf.go` promotes the new copy, and removes the old one in a second change. With three zones the two are in one zone, so it has two of four votes meanwhile, and a quorum needs three. `surplusVoter` keeps that state for as long as any other voter does not keep up. I would swap the two in one joint change (`ConfChangeV2`), since both of its majorities survive the zone.

Script: `zone-lost-in-a-move.py` (up to 5 minutes; it depends on chance).

**Test.** Its script in `test/known`, which is expected to fail.
