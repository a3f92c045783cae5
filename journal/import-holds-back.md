# An import sends nothing that a later row can change

## The problem

Seven known issues lost an import's rows or answered wrongly, and each had a guess at its root. Their scripts showed them on 0.5.1.

| Issue | The guess |
|---|---|
| twins-1 | The same inode means that a log has grown |
| nets-9, excerpts-9 | A call that is seen at a file's end is seen whole |
| k-39 | Replies are over 5% of a log, and go to over 16 high ports |
| twins-8 | An ICMP error refuses the latest call |
| operator-7, operator-9 | An import of 0.4.1 is known by its first instant, and a range by its first address |

## The rule

Identity comes from feed, time and an exact digest, and what those can't decide is refused. Under `--more`, a file is sent only up to
the first row that a later one may change.

## Holding back

| Option | Result |
|---|---|
| Send unsure calls as witnesses | Not built. It drops the last calls of every capture from the totals |
| Cut a log by time | Not built. A call's earliest row may lie before the cut and its first row after it, and with two busy observers no cut is clean |
| Record the held rows as an open import | Not built. Its digest changes as the file grows, and taking an import over keeps its hold at the file's start for ever |
| **Cut by row, and date the sent calls by the rows ahead** | Chosen. The part that is sent is what a shorter file gives, so digests and origins find it as before. `held_from` lets a rerun make the same batches |

The cluster keeps a `held` record for each such file, beside the hold of `--more`. Only a command that has the file settles it, so
no other command, and no older program, can make those windows final. Giving it up marks them `flows_lost`.

The first version held back only handshakes. A datagram whose ICMP error came after the cut, and a connection that was reset after it,
stayed good. Now every call with no answer in the last window is held, and errors are tied to calls after captures are joined.

## A command is decided as it begins

Held flows were recorded by the request that finishes. So a killed command left its last minute unknown ([sniffs-3](bugs/sniffs-3.md)), and a slow one recorded what a later one had sent ([sniffs-5](bugs/sniffs-5.md)).
From cluster version 9 on, the request that begins has them, and names the last held record that its plan saw. It is refused if that has changed, or if an import that it has not seen overlaps them, and the command plans again.
From then on each of its flows is in an open import or a held record, whenever it finishes.
A job whose runs all fail would so leave a hold for each. A beginning therefore drops the records of unfinished commands that it will settle, but for the newest eight.

| Option | Result |
|---|---|
| Check the finish as a beginning is checked | Not built. A refused finish has already sent its flows, and a killed command still leaves no record |
| Settle earlier records at the beginning too | Not built. The next export needs them to cut a killed command's import again |
| Plan a refused export again, by covered times alone | Built, and deleted. It got one history of 3,600 past a refusal, to a wrong date. That was [series-1](bugs/series-1.md), whose fix ended both |

`series_test.go` runs a job that exports one firewall's log, one with late rows, or one of three observers, sorted by time or as written. Runs begin too late, are killed at three steps, and are overtaken
before they begin or finish, by a run that may be killed too. A refusal is answered with a longer export. All 8,400 histories of `-seeds 700` end exact, with no hold.

## ICMP errors

"Fail a call only if exactly one fits" was built first. Then one healthy datagram to the same host made every later error ambiguous, so a whole
outage was only witnesses. The rule now counts: a hop gets the failures that it has however the errors are dealt out, and the other calls get failed witnesses.
With one healthy call among 100 refused ones, at least 98 fail.

## Refusals

- **A grown log of one second with no ports.** Dropping the inode was not enough. Without `--distinct`, the file was cut at the covered second, and that part then matched
  the import. A test of growing logs found it. The refusal now comes before any cut.
- **Rows in both directions with no ports.** Refusing every such pair would stop a log of web servers that call each other. Six ports from which nothing calls are exempt. That is a fact about
  those ports, and no share.
- **The very same log of one second.** A rerun and a truncated log with the same rows are one input, so both are refused. That holds only after a finished import under `--more`. Without that flag the user
  has called the file complete, and the generated test showed that refusing an interrupted import's rerun leaves its sent batches in and the job stuck.
- **Replies beside calls with ports, or with no calls.** A row is refused if it is the exact way back of one with a source port, or if one address is sent to at two ephemeral ports by another.
- **An unfinished import of 0.4.x.** Telling the user to finish it with the old program was tried on an upgraded cluster. 0.4.0's finished it with 500,001 flows, but 0.4.1's can't read `/v1/imports`.
  So the step is to give it up.
- **Renewals of 0.4.x's terms.** Refusing every term would stop a cluster of old imports for good, so `renewals.go` stays. It asks about an address that no narrower lease hides,
  and refuses if there is none or the token can't read.

Deleted: inodes, the sketches of ports, and the search for an old hold's files.
An import's first and last two flows are exact, cost 32 bytes and only ever refuse, so they stay. Twelve pairs from its middle were deleted and came back, since without them an excerpt counted twice that 0.5.1 had refused.

The matching of those pairs between a command's files was deleted too, and came back. The refusal of equal rows suggests `--distinct`, and two overlapping
files with source ports then counted 200 calls for 185.

At first only the file itself settled its held rows. A job that exports the last minutes again and again, with `--more --skip-covered`, then had no way on: the new export
was refused alone, and beside the old one for their equal rows. Now a log with at least as many rows at the held times settles them, on the word of that flag.
Where sent and held rows share time, a cut by time can't part them. So the held record has a hash of its first flow and one of all, in order. An export with exactly that run
has those rows counted though their times are covered. Moving the cut back until it is clean was not built, since two busy observers leave no clean cut.

A command that lacked the held file at first succeeded with a warning, if it had `--distinct` or began a minute later. Nothing became final after it. Now any new flow of that feed and network is refused.

## Limits

A checker who had not written them confirmed the first.

| Word | One history | The other | Verdict |
|---|---|---|---|
| No `--more` | One firewall saw the call | A second one's earlier row is yet to be written | A limit. The user has said that the file is complete, which only the first fits. `TestAnEarlierRowOfAnImportedCallIsAWitness` holds the later row to a witness |
| `--feed` | A log with no ports is cut into two files that overlap | Two machines behind one address log equal rows | With no source ports a limit, which a second reader has confirmed: the manual defines a feed as one observer, so the user has named another, which only the second fits. `TestUnderAnotherFeedOnlyAnExactCopyIsRefused` asserts it. An excerpt with them that is under a tenth is the bug loads-known-two-feeds, since its rows do show what it is. Refusing each file that lies between two recorded pairs was not built: it refuses a quiet machine's short log, and still takes a filtered copy |
| `src` opened the connection | A server calls one high port of each of some hosts | Those are replies, in a file that has none of their calls | A limit, not yet confirmed. The format is the user's word for the first. With its call in the command, or at that time in the feed, such a row is refused |

## How it is tested

`truth_test.go` in `internal/tools/importer` generates calls, and the lines that firewalls, a quiet log or Hubble write for them. A job imports the file as it grows,
twice, after a kill, beside an overlapping export, and through rotations and truncations. After each command every counted flow must be a true call, with its true time and outcome. After the last,
all must be in. On 0.5.1, all 18 histories of firewalls and captures fail, and so does the first of truncations. With the rule, 60 of each kind and 240 of truncations pass (`-seeds 60`).

These tests failed once the rule was in, since they expected an import that it refuses, or a refusal that was deleted:

| Test | Now |
|---|---|
| `TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores`, 9 of 16 seeds | The same seeds follow a refusal's advice for one command, if it sent nothing. 16 more keep their rows with no port apart. Seed 10 still failed, which was a bug: an origin that proves a longer import proves the shorter too |
| `TestALogMayGrowAtItsPathFromOneSecondByEqualRows` | It wants the refusal, and the same totals with `--skip-covered` |
| `TestRowsWithNoSourcePortThatMayBeOneCallNeedTheUsersWord`, 4 cases | They want the refusal |
| Four tests of finishing 0.4.x's imports | One wants the refusal, and each row once afterwards |

## Fine points of held flows and unfinished imports

A flow that was sent can't be taken back, so `--more` also holds back the end of a file that later rows may change:

| File | Held back |
|---|---|
| A log whose rows name their observer and have source ports | Its rows from the first that lies within a minute of the command's latest such row. Another observer may still date those calls earlier, or deny them |
| A Hubble capture | Its last window, and the one before if it ends within a second of that. An open handshake holds back all from its start |

`leasemap imports` lists those flows as `held`, and their windows stay open until a command has that file again, grown, renamed or as it was. With `--skip-covered`, a later export of the log may stand in for it. That must have the held rows in their order, or, if all are later than the rows that were sent, at least as many rows at those times and [those that the record names](bugs/sniffs-2.md). A command that has new flows of the feed and lacks the held ones is refused, so give logs that are imported apart a feed each. Otherwise save a pipe's output in a file. If the file is gone, `leasemap imports abandon SOURCE` gives the flows up, and their windows get `flows_lost`.

### Unfinished imports

An import that fails midway or is interrupted keeps its hold, without limit, so that no window becomes final with half its flows. `leasemap imports` lists it as open, and `leasemap status` and `leasemap sources` show its hold as a lease source named `import-command-…`. Each later import names it too.

**To finish it,** run the same command again. Its files may have grown by then, and it may have more of them, except for another node's capture of the same time. A file's flows are finished by any command that has them all, though a capture may ask for the earlier ones that it had beside it. Its lease events are finished by a command with the same events, or with a lease file at the same path on the same machine. If the cluster is replaced meanwhile, as by a restore, the import starts over by itself.

**To give it up,** run `leasemap imports abandon SOURCE` with the admin token. Its windows get `flows_lost` for good, and if it has lease events, all windows since get `lease_too_late`. It still covers its time, since any of its flows may be in, and running it again takes it up again.

An import that release 0.4.1 or earlier left unfinished can only be given up, and other imports are refused until then.
