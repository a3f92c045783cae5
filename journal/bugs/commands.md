# Bugs in the commands and test tools

## admin-8: `recompute --to` reported false differences in history that is kept by the hour

**Found by** a tester, as admin-8.

**Showed.** A file with all flows of its half hour, 3 days old, gave "recomputed 360, found 720".

**Cause.** It was compared with the whole hour.

**Fix.** An hour that reaches past the files, and has more flows than they do, is counted as not compared. With as many or fewer it is still compared.

**Cost.** A doubled count in such an hour is not reported as a difference. If nothing else was compared, the command still fails, and says why.

**Test.** `TestPartOfAnHourThatIsKeptWholeIsNoDifference` in `internal/tools/recompute`.

## chores-3: `sources declare` and `retire` fail in a healthy cluster while the probe's slot moves (other broken promise; small)

**Found by** a tester, as chores-3. The account is the tester's; "before" means 5e27ad3.

**Promise.** R5: a healthy cluster refuses nothing; docs/api.md: after 429, send it again, and an order with a ticket may be sent again. Plain use: an order about a flow source in the moment that its slot moves, as after adding a node. The command fails loudly and changes nothing, and a new command works.

**Steps.** Declare and retire probes in a loop, and add a node. **Expected** every command succeeds. **Got** exit 1, "no node could answer: overloaded: source ... is moving to another log; try again", from all three nodes, for 1 to 3 commands in each growth. It showed in 4 of 4 runs. With no node added (`CONTROL=1`), 0 of 8,945 failed.

**Cause.** `changeSource` (`internal/ingest/flowlog/state.go`) gives 429 for a slot that it does not own. `once.Book.Once` records that as the ticket's outcome, and the ticket names the old log, so by the code no repeat with that ticket can succeed. `Client.ChangeSource` (`client/orders.go`) takes no new ticket. Fix to try: take a new one after that refusal, which shows that the order was not carried out.

**Script.** `order-fails-as-slots-move.py`

**Fix.** None was made. A new ticket after any 429 could carry the order out twice, since a copy may wait at a slow node, and no field tells this refusal from the others.

**Test.** Its script in `test/known`, which is expected to fail.

**Closed** in 0.5.0: that refusal has `ticket_spent`, and the client then takes a new ticket. The script must pass.

## faults-2: the fault test panics if its own process stands still for a second

**Found by** a test: the fault test.

**Showed.** `invalid argument to N`, in one run of `-faults idle-connections` on a machine with a load of 58.

**Cause.** The straggling probe picks a start up to a second before the present, and took that to be before its batch's end, which it had read earlier.

**Fix.** The start is kept before the end. Every other batch is as it was.

**Cost.** None.

**Test.** None of its own: it is a fault of the test.

## fronts-9: `recompute --to` exits 0 though the cluster surely lacks flows (new)

**Found by** a tester, as fronts-9.

**Showed.** I9; small, and importing.md does say that such hours are counted apart. The files have 180 flows app > db in a partly covered hour, and the cluster has none: "Rows that differ: 0", exit 0, with a note. 7dcf193 and 0.4.0 exit 1. Control: history by the window.

**Cause.** `Compare` (recompute/compare.go) tests only the totals.

**Fix.** In such an hour, a row differs if the cluster has fewer flows or failed flows than the files. The rest of the hour can only add to a row.

**Cost.** None.

**Test.** `TestPartOfAnHourThatIsKeptWholeIsNoDifference`.

## inputs-20: exports hid an outage behind a proxy

**Found by** a tester, as inputs-20.

**Showed.** `export --blast` and `export --caller` had one row with no failures, where `blast` and `callees` said that the caller was hit.

**Cause.** `BlastGraph` ignored the failing rows, and `EdgeGraph` took only those at fronts.

**Fix.** Both add failing relays, and a `hit` row for each caller behind one. The blast export also gives a hit call's `via`, says `provisional`, and names failing relays and fronts as such.

**Cost.** A new `kind`. A blast answer has no `via` for a call that is not hit, so its export has none.

**Test.** `TestExportsShowAnOutageBehindAProxyOnce` in `report`.

## inputs-21: `recompute --to` passed windows that it never compared

**Found by** a tester, as inputs-21.

**Showed.** Flows from before retention gave "Final windows compared: 5", and exit code 0.

**Cause.** It counted every window before the end of an answer that had been cut to retention.

**Fix.** Windows before the answer's start are counted apart, and it fails if no other was compared.

**Cost.** None.

**Test.** `TestWindowsBeforeHistoryAreNotCompared` in `internal/tools/recompute`.

## inputs-29: --watch left an old answer up for 2 minutes

**Found by** a tester, as inputs-29.

**Showed.** With every node paused, nothing was printed for 122 s.

**Cause.** A question had only the request's own timeout.

**Fix.** Each 10 s without an answer is shown as a failure. The question goes on, so a slow answer is still taken.

**Cost.** None.

**Test.** `TestWatchSaysThatAnAnswerIsOverdueAndStillTakesIt` in `cmd/leasemap`.

## members-2: `nodes replace` believed a node that had not run since its start

**Found by** a tester, as members-2.

**Showed.** The first node in `--to` had been removed, and restarted. The command waited for ever for a node that had joined.

**Cause.** A status was passed over only if it listed the roster without a leader. A node that has not run yet lists no group.

**Fix.** The status must list the roster with a leader.

**Cost.** None.

**Test.** `TestADrainDoesNotBelieveANodeThatIsOutOfTouch` in `cmd/leasemap`, which now has such a node first.

## old-14: simulate did not list after a restore

**Found by** a reading of the journal, as old-14.

**Showed.** A restored cluster waited for ever for the simulated scheduler's listing.

**Cause.** The sender ignored `must_list`.

**Fix.** It repeats the cluster's ID, and when asked it works out again what held at its progress and what has happened since, with the times as first sent.

**Cost.** A listing is built whole in memory.

**Test.** `TestSchedulerListsToARestoredCluster` in `internal/tools/fleet`.

## operator-1: restore onto a busy port left a directory that would not start

**Found by** a tester, as operator-1.

**Showed.** `restore --dir` advised another `--port`, and then neither `restore` nor `up` worked with it.

**Cause.** The directories were filled, with the founders' addresses, before the ports were checked.

**Fix.** The ports are checked first.

**Cost.** None. A port that is taken during the restore still fails it, and `up` on that port then starts it.

**Test.** `TestARestoreOntoABusyPortWritesNothing` in `cmd/leasemap`. Without the fix, three directories are left.

## tools-4: a `nodes` command was carried out again by a paused node

**Found by** a tester, as tools-4.

**Showed.** A drain that had been undone came back when the node woke.

**Cause.** That of [backup-11](api.md#backup-11-a-paused-node-carried-out-an-old-order), on the roster's path.

**Fix.** The same tickets.

**Cost.** See there.

**Test.** `TestALateCopyOfAnOrderChangesNothing` in `test/e2e`.

## upgrade-5: nodes replace believed a removed node

**Found by** a tester, as upgrade-5.

**Showed.** With a removed node first in `--to`, the command waited for good for a node that had joined.

**Cause.** It took the first status, which listed the members as they once were.

**Fix.** A status with no leader for the roster is passed over for that of another node in `--to`.

**Cost.** None.

**Test.** `TestADrainDoesNotBelieveANodeThatIsOutOfTouch` in `cmd/leasemap`. Without the fix, a node that has copies is said to have none.
