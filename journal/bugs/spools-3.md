# spools-3: a restarted `LeaseSource` could not end a lease whose release it had lost

**Found by** a tester, as spools-3.

**Showed.** The previous tenant kept a job's calls in final windows, whether the program sent its current leases with `Send` or with `List`.

**Cause.** `List` was a listing only if the cluster had asked for one, and nothing asked after a restart. The new run's progress then vouched for events that only its predecessor had had.

**Fix.** An unasked `List` first sends `relist`. A new `LeaseSource` sends `fresh` until it is answered. If the source has had other runs, the cluster takes no progress until it has listed, and `MustList` is true. Release 0.5.0's manual has programs check that after each `Send`, so their leases come right unchanged. If the earlier runs all ended, `Close` does in place of a listing, so a job that sends and closes goes on as before.

**Failed attempt.** Only telling programs, in the manual, to call `List` first.

**Rejected.** Taking the first `Send` for a listing. A program that sends what holds now, and one that goes on from a durable cursor, make the same calls, and that would end all the second one's leases.

**Cost.** One listing for each restart, unless the program sets `Resumes`. A program that never checks `MustList` holds settling after a restart, with the warning `leases_stale`, as it does after a restore. Two fleets' programs that share a name and set no `Instance` now end each other's leases as they list. A sender over HTTP that sends neither `fresh` nor `relist` is still taken at its word.

**Test.** `TestARestartedProgramVouchesForNoLeaseUntilItHasListed`, `TestAProgramThatOwesNothingNeedNotList` and the generated `TestAProgramsAddressesHaveTheirTrueOwnersOrNone` in `internal/leases/control`, and `TestAListThatNobodyAskedForIsStillAListing` in `client`. The tester's script printed `MustList` and ignored it, so its window now never settles. It passes once it obeys.

## What it does to programs of 0.5.0

One program was built with each client, and killed at progress 200. Meanwhile `gone` ended at 220, `job` came and went, and a later acquire replaced `old` at 280. These are the owners at 250, on real nodes:

| After its restart the program | Client 0.5.0, on either release | This client |
|---|---|---|
| Sends what holds, as the manual said | `gone` is **wrong** for good; `old` is right; `job` has no owner | None of the three has an owner |
| Reads on from a cursor | All right | `old` has no owner |
| The same, with `Resumes` | | All right |
| Never checks `MustList`, against the manual | All right, with a cursor | Its progress stays at 200 |

So each program that follows that manual goes on settling with no change, and one that is not rebuilt is untouched. The rule was kept. Sparing `old` would take the word of a program that may have lost its release, which is [tapes-2](tapes-2.md).
