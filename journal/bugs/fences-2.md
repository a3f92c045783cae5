# fences-2: a voter that the roster had not heard of was not asked

**Found by** the search of moves, when it was first run. It was not shown on real processes. By reading, 0.4.0 has it too.

**Showed.** A group on A, C and D is placed on A, B and D, and makes both changes before its leader reports. A and B commit a write. B dies, and the group is placed anew without it. A starts on an old disk, asks C and D, and passes. The marks in frames, which the search leaves out, would catch most such disks.

**Cause.** A node asked the members on which a group is placed, and the voters of its last report. B was neither.

**Fix.** A learner gets a vote only once the roster lists it, and listed learners are asked. A group that is everywhere now reports the learners that are to vote.

**Cost.** Each move waits for one report, and so for the roster to have a leader. A restart waits for a dead learner until its group has dropped it.

**The rest.** The search assumes that a starting node learns the newest roster. It did not if all its witnesses were cut off from the roster. It now asks the roster's holders too; see [moves-1](moves-1.md), whose test has both cases.

**Test.** `TestTheRosterListsEveryVoter` in `internal/cluster/replica`. `TestTheSearchOfMovesFindsPlantedFaults` in `internal/cluster/diskcheck` finds the loss without the rule.
