# zones-1: moves in two zones left two of three votes in one

**Found by** a tester, as zones-1.

**Showed.** Nodes of zones a and b were drained, and b's successor had a full disk. Groups ended with two of three votes in zone a, and stopped when it was lost.

**Cause.** A leader chose which voter goes without regard to zones. And the roster placed copies as if a zone were gone whose nodes were only restarting.

**Fix.** While the active members are in three zones, a group that can lose any one takes no step after which it could not (`nextVoters`). A silent member counts until it is down. The roster places a group anew if that bars its move. The steps that remain need [joint changes](crews-1.md).

The generated histories then found, in 4 of 300 seeds, that a node which joined while a zone's only node restarted got a flow log with two founders in one zone. New groups now wait for that zone.

**Cost.** While all of a zone's active nodes are silent, the moves that need it wait until one is back or all are down, which takes `--rebuild-after`.

**Tests.** `TestDrainsInTwoZonesOfWhichOneWaitsForAFullDiskSurviveAZone` in `internal/cluster/replica`. `TestAnyZoneCanBeLostAtAnyStepOfAnyMove` there generates joins, drains, restarts and full disks under load, checks every leader's voters each 5 ms, and cuts a zone's power just as voters change. It passed 500 seeds. It lets a node that was out be counted again first, since [that wait](record-2.md) remains.
