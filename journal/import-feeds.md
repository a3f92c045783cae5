# An import is a feed, a span and a digest

**Problem.** Release 0.4.1 guessed whether a file repeated an earlier one, from four sampled rows and a sketch that it kept in the names of flow sources. It locked through further sources. Of the 94 bugs found in importing, 52 were about duplicates and holds, and each fix added a case. Equal rows may be different calls, so no fingerprint can decide.

**Rule.** Control records each import's feed, the times of its first and last flows, its digest and its state. One entry begins all the imports of a command, and holds both watermarks until another finishes them.

1. A run of flows with the digest of an earlier import is that import.
2. Any other flow is new only at a time that its feed does not cover.
3. Imports of a feed share an instant only if one command had the rows of both, and found none equal.

Flows for final windows are exempt from the second, since they can only be late.

## Options

| Option | Outcome |
|---|---|
| One import for a whole command, and strictly one import for each instant | Not built. A log with whole seconds is mostly rotated within a second. The next file could then only be refused, or trimmed of real calls. A file that came in company could not be known again alone |
| **One import for each run of a file, and a request that names all that were compared** | Chosen. Control checks it without any rows |
| Keep the fingerprints of the rows at each import's first and last instants | Not built. The next file could come alone if its rows differ. But a busy second has 100,000 rows, so it needs a bound, and a second rule beyond that |
| A digest that ignores order | Not built. It would know a log that was sorted again, but resuming needs the same batches, and so a second digest |
| Refuse a grown log, as before | Needless. One pass with a running hash finds the imports that a file begins with |
| `--distinct` starts a new feed | Not built. A later excerpt, or the same log grown, would then pass unchecked. It stays in its feed instead |

**The price.** Files that 0.4.1's sketches let through now need a word from the user: another machine's log of the same time, and the next file alone after a cut within a second. So do logs with equal rows in one command. 0.4.1 took those if they had whole seconds and no ports, and so counted an excerpt twice (excerpts-5). An excerpt of 100 such logs can't be told from a 101st log, so the scripts of excerpts-5 and excerpts-15 could not both pass by any rule.

## Wrong guesses

- **A capture's flows were first compared at their own times.** A capture dates a pooled connection by its first event in each window. An excerpt of seconds 23 to 25 covers none of the whole capture's flows, at 20 and 30, and yet has the same connections. For a capture, an import now covers whole windows.
- **Joined captures were first ordered by time.** One event out of order at a cut then put a new flow among the imported ones (excerpts-11). They are now ordered by the window in which their capture ends.
- **Staged flows were taken to be in their file's order.** A batch sorts them by time, so a log that is out of order, as Zeek's is, was not known again once it had grown. Such a batch now keeps each flow's place, in 2 bytes.
- **The rest of a grown file was first known by its own flows.** A log with whole seconds that grew twice by equal rows lost the second growth. Its digest now covers that of the import before it.
- **Each part of a file first watched only its own span,** which left `not_observed` between two parts. Each now watches the file's.

## Holds

A file's flows are finished by any command that has them all. Lease events have no span, and a mended lease file has another digest (feeds-9). One hold for the whole feed would let any unrelated import settle half a table. So an open import of lease events is named after its file's machine and path, and is taken over by that file or by the same events.

Releases up to 0.4.1 left only the names of sources. Those give a span, and in 0.4.1 a length, so their imports are known again. Their holds on flows end when the flows that they are named after are in. Lease events and captures are read otherwise by each release, so those holds go by the instant that they hold, which was the command's first record (reruns-4). That is the one inference left. A capture of which flows were saved, and which is now read otherwise, is refused: nothing says which flows are in. The refusal names its holds.

## Terms

0.4.1 sent a row's end as a release, which also ended the row's renewal. So it asked the cluster about every address, and bridged each renewal with a stand-in workload. An acquire now carries its own end, and the importer asks nothing (inputs-7).

A lease from a capture was first ended by any later acquire, as others are. One node's short capture then cut another's long one of the same pod. Its holder was seen there, so now nothing ends it early.

## Limits

- **Whether another file follows can't be known** (excerpts-1). A cluster of imports alone must make an import's last window final, or a single import would never be. The rest of that window is then late or unattributed, and says so. `--more` states the fact.
- **A CSV file that is cut in its last row can be byte for byte a whole one** (inputs-12). So a last row with no line end is refused if a longer one could mean something else, unless `--whole` is given. A cut at a line end can't be seen, but is then only a log that has yet to grow.
- **One observer's calls under two feed names count twice,** unless one file begins with the other's import. So do two exports of one log in one command, if their times were rounded differently.

## Evidence

`TestPiecesOfALogThatAreImportedSideBySideCountOnce` in `test/e2e` grows, rotates and cuts a generated log. It runs three commands at a time, kills some, and compares the final windows with `recompute` of the lines that were accepted. Seeds 0 to 3 use no new flag, so they also ran on b3e646f6, three times each.

| Seed | Log | b3e646f6 |
|---|---|---|
| 0 | Fractions of seconds, no ports | Failed 3 times, as with 839 flows for 838 lines |
| 1 | Whole seconds, no ports | Failed 3 times, as with 1,009 flows for 1,003 lines |
| 2 | Fractions of seconds, ports | Failed 3 times: the windows were not final after a minute |
| 3 | Whole seconds, ports | Passed 3 times |

Times are the range of three alternating runs, with the importer on one core of a machine at a load average of 60 to 110.

| Command | 0.4.1 | With feeds |
|---|---|---|
| 2,000 flows | 0.25 to 0.31 s | 0.21 to 0.31 s |
| 1,000,000 flows | 4.0 to 5.0 s | 3.4 to 4.0 s |
| The same again | 3.0 to 3.7 s | 2.2 to 2.7 s |
| The same, grown by a tenth | Refused, in 2.6 to 4.1 s | 3.2 to 3.9 s |
| 100 logs of 5,000 equal rows (excerpts-15) | 32 to 36 s | Refused, in 1.3 to 1.4 s |
| Then the same with `--distinct` | 4.9 to 5.5 s, as a repeat | 3.5 to 3.6 s |
