# Bugs in backups and upgrades

## backup-9: whois was sure of the time that a restore lost

**Found by** a tester, as backup-9.

**Showed.** For a lease that was lost with the old cluster, `whois` said "never leased" and "settled", with no warning.

**Cause.** It passed on only two kinds of notice.

**Fix.** It passes on `restored` too, as edges do. The lease itself can't be known.

**Cost.** None.

**Test.** `TestWhoisWarnsOfTheTimeThatARestoreLost` in `internal/query`.

## backup-14: an agent's listing took back an address from another source

**Found by** a tester, as backup-14.

**Showed.** A static file had an outdated line, and the scheduler had since leased its address. After a restore the line's service was the final owner.

**Cause.** The listing was made of new acquires, which are later than the other source's.

**Fix.** It repeats the original acquire if the cluster knows the source's progress, and always for a lease that is not `until_released`. An agent's routes are still listed with a new time. That ends no other agent's route, but it does end a route without `until_released` that differed from it.

**Cost.** At a new cluster, an original acquire from before `settled_before` is reported as too late.

**Test.** `TestListingRepeatsAnAcquireThatAnotherSourceMayHaveEnded` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## upgrade-7: a drained node that restarted never became ready

**Found by** a tester, as upgrade-7. Its readiness waited for copies that their groups had left out. [upgrade-9](replication.md#upgrade-9-a-node-went-on-reading-a-copy-that-its-group-had-left-out) has the cause, the fix and the test.

## upgrade-10: a node's flag set an upgraded cluster's budget

**Found by** a tester, as upgrade-10.

**Showed.** A node with `--history-budget 100KB` joined a cluster that began with 0.2.0. The setting changed from `none`, and 9,000 of 10,000 final flows were deleted.

**Cause.** Those releases stored no budget, so a cluster without one took the first flag that any node offered, at any later time, unchecked.

**Fix.** No flag changes a running cluster. Taking the flag only if nothing goes at once was rejected: it would still delete later, on one node's word.

**Cost.** After an upgrade from 0.1.0 or 0.2.0 there is no budget until `settings set history-budget`. A node with the flag says in its log that it differs.

**Test.** `test/upgrade` starts every release's data with `--history-budget 1`, and checks the setting and all history.

## vouch-9: `claims_from` hid a source that came late

**Found by** a tester, as vouch-9.

**Showed.** A static agent reached a new or restored cluster after windows had settled. They named another owner, with no notice.

**Cause.** The fix of [strays-8](lease-agents.md#strays-8-a-source-that-came-to-a-running-map-marked-its-history-late) had a source claim nothing settled at any map that did not know it, also one that should have waited for it.

**Fix.** That fix is undone, with its fields. Such windows have `lease_too_late` again.

**Cost.** strays-8, a needless notice, is open again.

**Test.** The tester's scripts. No Go test was added for the removal.

## vouch-13: an import dropped the end of an `until_released` row

**Found by** a tester, as vouch-13.

**Showed.** A live source acquired the same workload inside the row's term. The row's workload was then a final caller for ever.

**Cause.** The fix of [inputs-7](imports.md#inputs-7-a-lease-that-the-next-file-renewed-was-ended-by-the-first-files-end) left out an end after any later acquire, but another source's does not end a promise.

**Fix.** A workload that the import promises at a place keeps its ends there. History does not say whose an acquire is.

**Cost.** Such a row that is imported after its renewal ends that too, as in 0.4.0.

**Test.** `TestAPromisedRowKeepsItsEndDespiteALaterAcquire` in `internal/tools/importer`.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.
