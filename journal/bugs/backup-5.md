# backup-5: an agent whose retry reached a new cluster never listed its leases

**Found by** a tester, as backup-5.

**Showed.** A cluster was replaced by an empty one between an agent's heartbeat and its next request. The agent went on stating progress, and all its flows became final as unattributed.

**Cause.** The agent knew a new cluster only by its having no progress, and the retry had just given it one. The Go client could not tell an empty cluster at all.

**Fix.** Answers have `cluster_id`, and senders repeat it. A cluster that is named another's makes that one source stale, as a restore makes all: it takes the events and no progress until a listing ends. The listing is named by `restored_at`, which is now the source's own, so senders that follow a restore follow this too. The agent keeps events that an unexpected cluster acknowledged.

**Cost.** A program that uses `LeaseSource` and ignores `MustList` now holds settling back at a new cluster. So does a request for another cluster that is delayed until its source has ended, until that source is retired. A JSON sender that leaves `cluster_id` out is treated as before.

**Tests.** `TestProgressThatWasMeantForAnotherClusterIsNotTaken` in `test/finality`, `TestSourceListsToAClusterThatFirstGotItsProgress` in `agent/internal/ledger`, and `TestALeaseSourceNamesTheClusterThatLastAnswered` in `client`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

**What is left** shows in `test/known/gaps/owners.py no-cluster-id`, which is expected to fail.

**Asking every newcomer that sends an earlier acquire to list** was tried for 0.6.1, and its script passed. But a sender that really is new sends the same request, as any does that begins with the leases that it holds.
One that ignores `must_list` would then hold all settling, which `TestANewSourceNeedNotListAtARestoredClusterThatWasNotToldOfIt` forbids. It was not kept.
