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

## ICMP errors

"Fail a call only if exactly one fits" was built first. Then one healthy datagram to the same host made every later error ambiguous, so a whole
outage was only witnesses. The rule now counts: a hop gets the failures that it has however the errors are dealt out, and the other calls get failed witnesses.
With one healthy call among 100 refused ones, at least 98 fail.

## Refusals

- **A grown log of one second with no ports.** Dropping the inode was not enough. Without `--distinct`, the file was cut at the covered second, and that part then matched
  the import. A test of growing logs found it. The refusal now comes before any cut.
- **Rows in both directions with no ports.** Refusing every such pair would stop a log of web servers that call each other. Six ports from which nothing calls are exempt. That is a fact about
  those ports, and no share.
- **An unfinished import of 0.4.x.** Telling the user to finish it with the old program was tried on an upgraded cluster. 0.4.0's finished it with 500,001 flows, but 0.4.1's can't read `/v1/imports`.
  So the step is to give it up.
- **Renewals of 0.4.x's terms.** Refusing every term would stop a cluster of old imports for good, so `renewals.go` stays. It asks about an address that no narrower lease hides,
  and refuses if there is none or the token can't read.

Deleted: inodes, the sketches of ports, the sampled pairs from an import's middle, and the search for an old hold's files.
An import's first and last two flows are exact, cost 32 bytes and only ever refuse, so they stay.

The matching of those pairs between a command's files was deleted too, and came back. The refusal of equal rows suggests `--distinct`, and two overlapping
files with source ports then counted 200 calls for 185.

At first only the file itself settled its held rows. A job that exports the last minutes again and again, with `--more --skip-covered`, then had no way on: the new export
was refused alone, and beside the old one for their equal rows. Now a log with at least as many rows at the held times settles them, on the word of that flag.
Where sent and held rows share time, a cut by time can't part them, and the export is still refused.

## Limits

Three were claimed, and a checker who had not written them confirmed one.

| Word | One history | The other | Verdict |
|---|---|---|---|
| No `--more` | One firewall saw the call | A second one's earlier row is yet to be written | A limit. The user has said that the file is complete, which only the first fits. `TestAnEarlierRowOfAnImportedCallIsAWitness` holds the later row to a witness |
| `--feed` | A log with no ports is cut into two files that overlap | Two machines behind one address log equal rows | A bug, loads-known-two-feeds. The proof has no source ports, but an excerpt with them counts twice too, and its rows do show what it is |
| The very same file | The command is run again | The log was truncated, and got exactly the same rows within their second | A bug, reruns-1. The answer claims the first with no word from the user, and even under `--distinct` |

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
| `TestATenthOfALogIsRefused…` | Gone with its matching. It was right, so its story is a known issue |
