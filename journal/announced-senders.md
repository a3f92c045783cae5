# Senders that nobody has heard of

## The problem

Three bugs had one cause. A probe started beyond a partition (history-3), a spool reached a new cluster after other probes (backup-13), or a lease
source was newer than a backup (old-1). Each time the cluster had had exactly the requests that it would have had without that sender, so its
windows closed. Earlier fixes guessed from side signs, such as a missing first `seq`, and then paused for a fixed time. Each pause was too short for some fault.

## Options

| Option | Verdict |
|---|---|
| The Kubernetes source gives the order `declare` | Needs the admin token and two round trips for each probe. It fails while a slot moves, and races with the source's own progress at a new cluster |
| A node submits a lease request's probes to the flow logs, and then its events to control | Orders them rightly, but one flow log without a leader would stop all leases |
| Control keeps a standing list of each source's probes | A log forgets a source after 25 hours, and would declare it again |
| A restored cluster settles nothing until an operator says so | Stops every restore that follows the released manual, and does nothing for a partition |
| **Control logs the announcement, and each flow log takes it from the view of its next count** | Chosen |

Only the last was built. A count already takes its permission to close from one view, so the order needs no protocol, and a founding's flags use the same path.

## Details that mattered

- A declared source has no progress, so it holds every open window. In a fleet that always has a machine booting, nothing would ever close. An announcement therefore has a `since`.
- A slot in transit belongs to no log. Control keeps announcements while any slot moves.
- Without `--cluster` a probe's name had a random suffix, which the Kubernetes source can't know. The manifest now passes the machine's address.
- The source announces probe pods, and not nodes. A node says nothing of whether it should have a probe.

## What remains a limit

A sender that is neither heard nor announced can't be awaited. Its flows go to the late ledger, and every view names their callers.

## Fine points of announcements

An announced lease source is awaited until it reports or is retired. An announced probe is listed as `declared`, and holds the windows
from its `since` on, or all open ones if it is older than the cluster. It is [passed over](../docs/finality.md#silent-probes) as any silent probe is,
with a notice, but not within an hour while a node is away, unless that was drained and stopped. Repeating an announcement changes nothing.

A later `since` announces a new run, which is awaited whenever its predecessor ends or falls silent, and whatever that still sends. A run
that began or was heard over 2 s before `since` is taken for the predecessor, unless it goes on for 5 minutes after. One whose clock is proved
slow may seem to begin 10 s early. A `since` that is still in the future hides no earlier one.

If an announced probe reports under another name, repeat its announcement with `"withdrawn": true`. That ends the wait, unless a later run has been announced.
The Kubernetes source does so when its `--cluster` changes.
