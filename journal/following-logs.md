# Counting each line of a rotating log once

## The problem

A log file signals no loss, and has no number on its lines. A reader can crash between sending a line and saving its offset, and the file can be renamed,
copied, truncated or deleted at any moment, also while the reader is down. Equal lines are different requests, so the cluster can't drop repeats by content.

## Where the offset is kept

| Option | Outcome |
|---|---|
| The client's `Probe` with its spool, and an offset file beside it | Not built. The two can't be written at once, so a crash between them loses or doubles a batch |
| Save each batch's byte range, and read it again after a crash | Not built. The range may have been rotated away by then, and a new release may parse it differently |
| One batch in flight, with the log as the only spool | Not built. The kubelet keeps 50 MB of a container's log, which is about a second at the target rate |
| **One file for each batch, with the cursors after it** | One synced rename commits both. The newest file is the reader's whole state |

The price is that a backlog goes oldest first, where a probe sends its live batches first.

## What identifies a file

The inode alone fails twice: a copy has another, and a deleted file's is used again at once. So a cursor follows the file's first kilobyte, and the inode only
tells a file from its copy. Every plain generation has a cursor for as long as it exists. Forgetting quiet ones would have read them again if a writer that
was never told to reopen wrote one more line.

The model test writes, splits lines, renames, copies, truncates, deletes and crashes at random. Its first 60 seeds found one fault, and 4,000 found four more:

| Fault | Cause | Rule now |
|---|---|---|
| Progress passed unread lines | A truncated file was read only from the next scan on | A truncation starts the scan again |
| Lines doubled | Half a first line, such as `leasemap="17`, matched every other file | A head is whole lines |
| Lines doubled | An empty file's inode went to a copy, which took its offset of 0 | Matching by content comes first |
| Lines doubled | Two truncations between scans: the second copy was met before its original | As the first |
| Lines missed | A file's time trails the clock by a tick, so a new generation passed for history | That test has 2 s of slack |

A truncation always gets a notice, even if the copy continues the cursor. Lines written between the copy and the truncation are in no file, and nothing shows whether there were any.

The first start begins at the end. Beginning 30 s back would have been friendlier, but doubles those lines whenever the directory is lost.

## Formats

HAProxy's and Envoy's default lines, and nginx's `combined`, lack a backend's address or a usable time. One added field, `leasemap="…"`, has all that is needed, so no user's
layout has to be understood. A client can't forge it: nginx escapes quotes, HAProxy's request has no spaces to spare, and Envoy's must end the line.

The test with real proxies failed twice in about 50 runs on a crowded machine. In the run that was examined, HAProxy had written 601 lines for 602 calls: it drops a line
rather than wait for another thread. The test now gives it one thread, and checks the files against the calls before it checks the map.

Envoy and Istio were not run, as there is no build of them in Debian or conda-forge. Their tests use lines written after their manuals.

## Measured

On one core of a busy machine, `BenchmarkParse` took 0.7 µs a line for nginx, 0.9 for ingress-nginx in CRI's wrapper, 1.0 for HAProxy, 0.9 for Envoy, 1.2 for Istio's text, and 3.7 for
Traefik's 800 bytes of JSON. `BenchmarkFollow`, which also reads, encodes and syncs, did 1.07 million nginx lines a second.

## A writer that does not append

A second HAProxy [writes over its log from the start](spans.md#measured). The reader knew that only while it ran, so the cursor now keeps the file's last line and its place. The last kilobyte had served, and took a writer inside it for a truncation.
That missed a writer that had passed the line during the stop, or began before the first start. So a file that has not yet been seen to grow, and whose time changes, is blind too.
Doing so for every file was rejected: a write sets the time before the size, and a network file system sets it later.

## Ending after a kill

A killed run may have sent records that are later than the progress of the next, which trails by `--delay`. The cluster then can't tell that it is the earlier one, and awaits it. So the checkpoint keeps the newest record's time, and a run that ends states progress past it.
The trace agent also ends without its wait for retries. That alone was the first guess, and left the bug after any span.

## Proof, and no guesses

Testers then found 15 ways to lose or double lines in silence (tails-3, -8 to -15, -19 to -24). The model above had missed them, since it took any loss to excuse all others,
had no clock, and gave every file a start of its own. Three guesses were behind most of them.

| Guess | Wrong when | Rule now |
|---|---|---|
| A file with the same first kilobyte is the same text | It begins with zeros or a banner, or a power cut took its end | A cursor goes on only in a file that has its last line in its place. A copy is a file whose last line the original has. Two that differ later share just their common lines |
| A file with no cursor is new, unless its time is old | It was unpacked, edited or added to the command line | A cursor is kept until progress has passed its latest line. So a text whose first request is older than progress, or that begins as a lost one did, is old. It is read from its start with a *floor*: its lines count only from the first that is later than any that may have counted. If one of those left out is later than progress, that is a loss |
| Nothing came and went between two scans | The reader was stopped or stalled | After over 2 s, a change to a listed directory or a link is a loss. So is one to a log's directory, unless the files that were being written are still there |

| Option | Outcome |
|---|---|
| Keep finished files' heads for an hour, in place of the floor | Not built. The kubelet can rotate 360 times in an hour, and every step has every cursor |
| Go on at the old offset after a power cut, with a notice | Not built. With the floor, all 1,000 requests of tails-9 count, and not 750 |
| Look for unknown compressed generations | Not built. Their names and times differ by rotator, and one that deletes leaves none. That the oldest goes first holds for all |
| Close a copy, and open it again at each scan | Failed in the model: a log that has only its banner so far looks like a copy, and was then rotated away unread. It is now held open |
| Give a lost cursor to any file that has its last line | Failed in the model: a banner is no proof, and one log's cursor read another's history. The shared text must have a request |
| Take an inode and a banner for the same file | Failed in the model on ext4, which reuses inodes, and never on tmpfs |
| A floor for any new file whose first line is old | Failed: a proxy that buffers for longer than `--delay` [lost a new log's first lines](bugs/quills-2.md) |
| A floor only for equal heads | Failed in the model: a power cut inside the first kilobyte leaves only the first line in common |

`TestEachLineCountsOnceOrItsTimeHasANotice` plays three sites on a clock of its own, and dates each notice as the cluster does. Even seeds have no fault, and may have no notice.
79 of its 100 seeds fail on release 0.6.0. 4,000 passed on ext4.

**Costs.** A text with a floor is parsed from its start, at about 700,000 lines a second. A restart of over 2 s gets a notice if a listed directory changed, as `/var/log/pods` does in the reader's own rollout.
A deleted file stays open 2 s longer. `BenchmarkFollow` took 1.43 and 1.52 µs a line, against 1.27 and 1.51 before, on a busy machine.

**What can't be seen.** Each has the same files and times as a history with no loss: a file that comes and goes within 2 s; a new file that is copied and truncated before the first look at it,
which is as two renamings; and lines that a power cut took after the last look, if it took none from before.
