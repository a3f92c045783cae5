# A fence lives on its own node's disk, and every order of events is searched

## The problem

A fence lets a node restart without asking a peer that is gone. In 0.3.0 the node sent its
positions to a keeper, and the keeper's copy later answered for the peer. A review found that a
keeper hid a fence that it was still syncing, and that this could lose an acknowledged write. Ten
thousand random schedules had missed it: it takes a slow sync, two restarts, a cut link and an old
disk, each at the right moment.

## The search

The rules now have no clock and no I/O (`protocol` in `internal/cluster/diskcheck`). A test runs
them once for each state of one node and each input, and then searches the states of three nodes
breadth first, by table look-up, at 200,000 to 400,000 states a second. Raft is a model of one
write. The marks in frames are left out, so the rules get no help from them.

0.3.0's rules held closures and a real log, so they could not be searched as they were. They are
transcribed for three nodes in `release3_test.go`. Both of the losses below were then scripted on
the real code of 0.3.0, where both overwrite an acknowledged entry (`fence_test.go` in `replica`).

| Rules | Restarts, old disks, fences | Result |
|---|---|---|
| 0.3.0 | 2, A, 1 | Lost after 549,014 states, by the review's very sequence |
| With the unsynced fence reported (`401f3a5`) | 2, B, 1 | Lost after 327,854 states, in a new way |
| As built | All of the next table | No loss |

The new way needs no slow sync. An old disk passes its check with a floor. The node that has the
write dies before it can catch up. The old disk fences that node off, with its own short log as
the positions, and restarts. The floor was only in memory.

| Restarts | Of those on an old disk | Fences | Who may be out | Delayed messages | States | Run |
|---|---|---|---|---|---|---|
| 3 | A, then B | 0 | | 0 | 145,423 | By default |
| 2 | B | 0 | | 1 | 196,917 | By default |
| 1 | A, or B | 2 | Any | 0 | 506,521 | By default |
| 2 | One or two, in 8 combinations | 2 | One | 0 | 13,904,697 | In CI |
| 1 | A, or B | 2 | One | 1 | 5,607,176 | In CI |
| 1 | A, or B | 3 | Any | 0 | 5,333,041 | In CI |
| 2 | A, or B | 2 | Any | 0 | 15,370,337 | Once |
| 3 | B | 2 | A | 0 | 9,418,691 | Once |
| 2 | B, then A | 3 | C | 0 | 12,975,500 | Once |
| 2 | B | 2 | A | 1 | 64,172,922 | Once |

One more, with 2 restarts, B old, 2 fences of C and a delayed message, had found no loss when it ran out
of its 12 minutes, at over 12 GB.

A is the leader, and B and C are alike. At most three writes wait for one disk. A second search, of
383,361 states, finds that from each the nodes recover once the faults end.

The first try had one set of bounds for everything, and did not finish even one restart with two
fences in 40 s. What made it fit, in the order tried:

| Change | States, for 1 restart and 2 fences |
|---|---|
| Count acknowledgements at once, and stop where no disk has forgotten the write and none will | 1,311,989 |
| Step as an answer arrives, and name the node with the old disk | 251,725 for A, and 254,796 for B |
| Name the node that may be out | Two restarts then take 1.2 to 2.2 million |

`scripts/sabotage` plants nine faults in the rules, and the search finds each. Two others it does
not find:

- **One round instead of two.** I expected a loss. But the leader that lost the write restarts too,
  and its own check finds the write. The second round matters once that check is overridden,
  which a scripted test shows.
- **Vouching for a fence against a peer that the keeper still counts.** I had argued that the keeper,
  as leader, could then commit an entry that it had not synced. The same check saves it. The search
  of this variant was stopped after 7 minutes with no loss, so the rule stays, but only because it
  tells a keeper whom to ask.

## The rules

| Option | Why not |
|---|---|
| Report the unsynced fence | Loses a write, as above |
| That, with floors among the positions and tickets that order a node's orders | Not built. A keeper's own old disk can still bring back a lifted fence, and nothing says which of the two disks is right |
| **The node writes the fence in its own log, and keepers vouch for its ID** | Chosen |

A log is written in order, so a disk that has the fence has every promise made before it. The
positions are no longer needed, nor can they be unsynced. One bad disk can't make a stale fence
valid, since both must agree. Keepers ask for the ID instead of being sent it, so there are no orders
to put in order: the serials, the boots and the lifting that rode on every greeting are gone. Floors
are lowered by the same two rounds that set them, where single answers of any age did it before.

In the simulator, over three seeds:

| | 0.3.0 | Now |
|---|---|---|
| From a node's death until a restart need not wait for it | 5.2 s | 4.2 to 4.6 s |
| From its start until both others count it | 0.3 s | 0.2 to 0.3 s |

The first figure fell because the table of peers now says who is gone. Fences that 0.3.0 saved may
be stale, so they are ignored: the first start after the upgrade waits for every holder.

## Two healthy nodes of three can still be down

B is out, its keeper K dies, and B returns. A then counts B only when K is back, or on an override,
where plain Raft would serve.

This can't be removed while a fence excuses anything. Were A and B to write without K, K's disk
would still vouch. If B then died and A came back on an image from before the write, A and K would
see just what they see when B never returned, and there they must go on. So one of the two has to
wait, and the choice is which:

| While B is away, a second node | With fences | Without |
|---|---|---|
| Restarts | No wait | Down until B returns |
| Dies | Down until that node returns | Down until either returns |

Restarts are far more common, and only the second row has two nodes lost at once. Fencing only at
SIGTERM or after a minute would shorten the exposure by that minute alone, make crashes in it
wait, and add a threshold. A fence that expires would rest saved data on clocks. So it stays: the
status names the keeper, and an override loses nothing unless the disk is old later.

## Fine points of the wait after a restart

A restarted node can't tell by itself whether its disk is an old one. So it asks every node with which it shares a
group, and the roster's voters unless they have a leader. It need not ask one that the others have recorded as out, which takes up to 5 s of silence. That node then counts
in no quorum until the other holders of its groups have recorded its return. Nor need it ask a silent node about a group
in which it has no vote, because its copy has moved away or is still arriving, while that group has a leader.

A node records only one peer as out at a time, and only while the other holders answer. So it waits if two are
unreachable, or if one went away at about the time that it restarted. It says so:

The same command ends a wait to record a node's return. On three nodes, that wait stops writes if a second node died, or its disk hung,
while the first was out, even though two are up again. An override loses nothing unless that disk really is old, as after a rollback to a snapshot of the machine.

## Fine points of the searches

The real rules of the [check at each start](../docs/formats/replication.md#the-check-at-each-start) run on three nodes, through every order of questions, answers, syncs, power cuts, old disks and beliefs about who is gone, up to some bounds. A small model stands in for Raft, with one group and one write. The search fails with a shortest story if that write can be lost, or if the nodes can't recover. It covers no empty disk and no override; the simulation has those.

A second search has four members and two groups, which are placed anew twice. It takes one node's real rules through every order of placements, changes of voters, late reports to the roster, dropped copies, a fence and an old disk. Messages and syncs take no time there, and the node learns the newest roster as it starts. `-moves` and `-members` set its bounds. Another test takes the roster through random histories, and checks that whoever must vouch for a fence was a keeper at any lifting of it.

The first searches about 1 million states by default, and 26 million when `CI` is set. To choose the bounds:

```sh
# 2 restarts, of which one may give A and then one B an old disk; 3 fences, of C only; no delayed message.
go test ./internal/cluster/diskcheck -run Loses -v -bounds '2 AB 3 C 0'
```
