# fences-2: a voter that the roster had not heard of was not asked

**Found by** the search of moves, when it was first run. It was not shown on real processes. By reading, 0.4.0 has it too.

**Showed.** A group on A, C and D is placed on A, B and D, and makes both changes before its leader reports. A and B commit a write. B dies, and the group is placed anew without it. A starts on an old disk, asks C and D, and passes. The marks in frames, which the search leaves out, would catch most such disks.

**Cause.** A node asked the members on which a group is placed, and the voters of its last report. B was neither.

**Fix.** A learner gets a vote only once the roster lists it, and listed learners are asked. A group that is everywhere now reports the learners that are to vote.

**Cost.** Each move waits for one report, and so for the roster to have a leader. A restart waits for a dead learner until its group has dropped it.

**Left.** The search assumes that a starting node learns the newest roster from its witnesses. If all of them are cut off from the roster, an old disk may not hear of a group that it has joined since, and only the marks catch it.

**Test.** `TestTheRosterListsEveryVoter` in `internal/cluster/replica`. `TestTheSearchOfMovesFindsPlantedFaults` in `internal/cluster/diskcheck` finds the loss without the rule.
