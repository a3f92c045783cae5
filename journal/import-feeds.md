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

## Fine points of feeds

For each import, the cluster keeps its feed, the times of its first and last flows, a digest of its flows in their order, and which of its file's rows they are. A file's name and format don't matter. A log may grow for longer than history, and across an upgrade.

| A file's flows | They |
|---|---|
| Are those of earlier imports of the feed, or begin with them | Count once. The rest of a grown file is judged by the next rows. An import of one whole second with no source ports identifies no longer file, since a log that was truncated may begin alike. If it had `--more`, it does not even identify an equal file. Give `--skip-covered` if it is that log, and otherwise `--distinct` with both files, or with another `--feed`. |
| Lie at times that no import of the feed covers | Count. |
| Share time with other files of the command, imported before or not | Count, unless two files have an equal row. A row with no source port equals one with any, and a time equals one that it may have been rounded from. |
| Share time with an import of the feed whose file is not in the command | Are refused. One shared instant is enough, so a log with whole seconds that was rotated within a second needs the file before it. So is a shared second, if only one of the two has nothing but whole seconds. If all those windows are final, the flows are `LATE` instead. |
| Lie within a minute of such an import, and the two name different [observers](../docs/importing.md#csv-and-json-lines) | Are refused, since a call may have a row in each. Give both files, or join them. With `--skip-covered`, the file must repeat that minute. |
| Are new while the feed has calls that were [held back](../docs/importing.md#importing-a-series-of-files) | Are refused, even with `--distinct`, unless that file comes too, or they are a log that repeats the held rows, with `--skip-covered`. |
| Repeat a handshake within which such an import's capture ended | Are refused. Give both captures, with `--skip-covered`. |

A refusal imports nothing. These flags are your word on what the cluster can't know:

| Flag | Says | If that is wrong |
|---|---|---|
| `--feed NAME` | Another observer recorded the files. A file that begins with the very flows of another feed's import, or has an end or a tenth of its flows with source ports, is still refused. | Shared calls count twice. |
| `--distinct` | Equal rows, and rows that share time with an earlier import, are different calls. Logs with whole seconds and no source ports need it if they have the same callers and callees. Two files with the very same flows still count once, or are refused if those are one whole second with no source ports. Two of one command that share more than one second are refused if one begins with all the other's flows, or has its first or last two with source ports; join them if they are different calls. A file at an imported one's path is refused if it is a shorter copy, has the same start, or repeats that one's first or last rows. With `--skip-covered`, it speaks only of [rows that no source port ties](../docs/importing.md#csv-and-json-lines). | Repeated rows count twice. |
| `--skip-covered` | At the times that the feed covers, the files have only calls that it has. Those flows are left out. | Other calls of those times are lost. If more flows are left out than the covering imports have, or some lie before those imports' own times, their windows get `flows_lost`. A capture's flows after those times are refused. |

A Hubble capture has one flow for each connection and window, so for a capture an import covers whole windows. After each rotation, give the new capture with all the earlier ones, or with `--skip-covered` and those that reach into its first window. Give `--more` to all but the last. A flow that is in stays as it was, so a capture that changes one needs `--skip-covered`.

A cluster remembers imports for as long as their history, up to 50,000. Beyond that it forgets the oldest whose windows are final. A backup keeps those whose flows it has, so after a restore run the later commands again. Imports of releases up to 0.4.1 are in the feed `default`, though `leasemap imports` lists them only once they have been run again.
