# old-13: network names could be used up

**Found by** a reading of the journal, as old-13.

**Showed.** With 65,534 networks long past retention, a new one was refused.

**Cause.** Their ids were never freed, since flow logs kept them.

**Fix.** While over half the ids are taken, the hourly reclaim frees those with no event in memory and no archived lease within retention. No flow is old enough to meet the former name's leases. A flow log now looks up each batch's network, and drops an index if any id in it has changed.

**Cost.** One lookup for each batch that has a network. The snapshot has one more field. A network that 0.4.0 stored is kept for the retention after the upgrade. `whois` leaves out the leases that had ended when history begins, so it shows none of the former name's.

**Test.** `TestANetworkPastRetentionMakesRoomForAnother` in `internal/leases/lease`, and `TestFlowsOfAFreedNetworkDoNotGoToTheNextWithItsID` in `internal/ingest/join`.
