# Changes to existing tests since 4fa6b92

Someone who wrote none of them read every removed or altered line, up to 7dcf193. Changes that only add a case, follow a signature or move code are left out. For the earlier ones see [old-18](bug-old-18.md).

## Weaker, and mended

| Commit | Test | What was lost | Now |
|---|---|---|---|
| b323e9e | `TestDatagramGoesToTheBackendThatItReached` | A harder scene took the old one's place, and allowed two of four flows to be lost | Both scenes are played. The old one allows no loss |
| bb57125 | `TestRandomPodsGetNoWrongOwnerOrRoute` | Six of 12 seeds | 12 again; all pass |
| 88d007b | The same | Two thirds of the calls could be unattributed, where a third could before | Two fifths. A third no longer holds: 8e7a5d3 mended a wrong owner, and took the worst seed from 32.9% to 38.3%. The new bound for pods whose end is reported stays |
| c5f2969 | `TestNoChunkOfALargeListingMakesALaterOneTooLate` | Chunks that overlap passed | Only a whole chunk may come again |
| 94afabf | `TestOnlyTheStartOfAnOutageOutlivesRetention` | The two marks are right, but a second archiving could hide a repeat that was stored | It counts before that too |
| f93c0a6 | The map's outage behind a proxy | The verdict's label, "hit" | It is checked again |
| bf826d4 | `TestCallFindsANewLeaderBeforeTheRosterDoes` | No caller without a call under way had to succeed | It must at some point of the round |
| 73faa77 | `TestLeasesOlderThanHistorySendNothingAndLeaveNoHold` | The refusal now comes before any hold, so none had to be ended | `TestLeasesThatExpireAsTheirHoldIsPlacedLeaveNoHold` has the old case |

## As strict, or following a right change

| Commit | Test | Why |
|---|---|---|
| 94afabf | `TestRetiredSourcesStaleLeasesEndAtTheBackupsTime` | A restored cluster now settles nothing for 30 s. The test waits that out, so it is still the listing that holds settling |
| 05e86eb | `playADay` | Calls to a stopped probe's port were dropped. They now end at the machine that was dialled. The test wants that exact count, `probe_blind`, and still `flows_lost` |
| b6035d0 | `follower_test.go` | The same rule. Each such call must have a notice, and one notice starts earlier. None goes to a guessed backend |
| ec0b0d2 | The spool's tests | Only requests that the stopped probe had stamped are refused |
| 2c2d16c | The fault test's straggler | It changes only a batch whose times would have been empty or reversed. No limit or odds changed |
| 98df53f | The importer's sources | A mark has no data, and must still precede the flows. The others are held as before |
| 98df53f | Hubble's "no backend" | A capture with no backend at all can't show a good call. Its refusal has a test, and the two failures are still wanted |
| 6aa0967, f93c0a6 | Narrator, agreement, all-clear, the map's words | Stricter or equal. The agreement's hour moved so that a scrape is checked too, and only a fitting warning now excuses a missing caller |
| 7d41729 | "An overtaken starter" | Until its first batch comes, it looks like a probe of a cluster that has just gone, and pausing is the safe side. The old input is still a case. The new one fails if the first batch is ignored |
| 7e035ea | Full disks | The old test keeps its sizes. The new one's reserve is a quarter of the real one, so it is harder than real use. It fails with the old test's reserve, since the bound is in seconds and bytes, and not a share |
| e40616e, 199714a, 16f18ef, 88d007b | The Kubernetes scenes and plays | The source no longer vouches for the time before its first list, or for an address that a stray may have had, so the scenes start earlier or give nodes ranges. A pod deleted by force holds until its deletion |
| This review | `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests` | It failed on an idle machine too. It asked about the pods' rounded first second, which [kube-27](bug-kube-27.md) rightly gives to nobody. It now wants nobody in that second's last nanosecond, and the pod in the next |
| d7f6921 | `TestTheEndOfARenewedTermIsNoRelease` | One case had expected views-4 |
| 536bfa6 | The search of moves | The model drops a step that the product has dropped |
| 388893b | `unheard_test.go` | `Absence` has a new shape. The steps and what they want are the same |
| 27dd483 | `asking_test.go` | The scripted statuses gain the roster's leader, without which a drain rightly does not believe them |

## New tests that had not been seen to fail

| Test of | Planted | Noticed |
|---|---|---|
| A spool's hung disk | No patience; no undo; an early unlock; no removal later | All four |
| Freeing networks | Never freed; archived leases ignored; live leases ignored; a stale index | All four |
| The cap on sources | No cap; known sources refused too | Both |
| The `restored` warning | Never noted; never ended; not in answers; not in `whois` | All but the last. `TestWhoisWarnsOfALeaseThatNobodyHasSentSinceARestore` now does |
| Events without progress | No bound; no bound in bytes | Only the first. `TestABurstOfEventsWithoutProgressIsBoundedInBytes` notices the second |

## A test that passed by its timing

`TestCallFindsANewLeaderBeforeTheRosterDoes` runs in virtual time, so a busy machine can't affect it. It passed at 6 of 20 points in the 2 s round of greetings, for each of three seeds: those at which the dead leader owed the caller an answer. Any change to how long a founding takes could move it to another.

The caller now has a call under way, as a node that forwards batches has. At four points of the round the next call must succeed within 100 ms, while the roster is still behind. A caller with none under way can't know, and must have an end within a second: `TestCallToADeadLeaderEndsWhenTheRosterLearns`. Each fails with its rule taken out.

## The last changes

Each was checked by a tester who had not written it.

| Commit | Test | Verdict |
|---|---|---|
| 9af329a | `TestDatagramThatFindsTheSecondGateShut` | As strict as it first was |
| f019bff | `TestOtherCallsOfAnImportedFilesTimeCount`, `TestAFileThatRepeatsAnothersFlowsIsRefused` | Weaker |

## The rate at which an outage takes the reserve

`TestEventsWithoutProgressDoNotUseUpTheReserve` failed from 300b6d48 on, with 667,112 bytes against its limit of 32 KiB. Before and after that commit, the disk loses about 1.5 kB a minute, and has 28.4 MB free at the end. Both runs also have one step of 650 kB, seven minutes after their last whole file of the log was begun. It moved from minute 19 to minute 34, into the quarter of an hour that is measured. That now begins once such a file would be full, and the limit for the restarts holds until then. No limit changed.
