# keepers-3: a link that is too slow on and off moves a node's leads away and back on every spell (R4)

**Found by** a tester, as keepers-3.

**Showed.** **Promise:** R4: "A fault that comes and goes moves a lead away and back once a minute at most". One fault, default settings. **Steps:** 30,000 flows a second. Traffic towards n2 is shaped to 800 kbit/s for 18 s in every 26. **Got:** its flow log and two shards leave and return about every 26 s, at times while the link is slow again. **Runs:** seen in the output of 3 of 3 (the first two had a narrower verdict, and say "no bug"). Control (shaped throughout): 0 of 2. **7dcf193 and 0.4.0:** 0 of 1 each; they never move.

**Cause**, by reading. `gauge.trails` (replica/vitals.go, 7605f15) has one threshold and no memory, and does not set back `Peer.trustedAt` as slowness does. So `passLead` returns a lead after `steadyFor`, 2 s.

**Fix.** Each node reads from the roster which member trails, and puts it on the same probation as a slow one. That only delays the return of its leads. It can still take over from a failing leader, which a probation that the node kept for itself would have prevented.

**Cost.** Leads return up to a minute after it has caught up.

**Test.** `TestALeadDoesNotFollowEachSpellOfTrailing` in `internal/cluster/replica`.
