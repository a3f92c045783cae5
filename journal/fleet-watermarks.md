# The fleet's watermarks

## The problem

An answer's watermarks were the least of those in the regions' replies, or in the last heartbeat. The first two [runs across regions](fault-runs-across-regions.md) broke `never-back` 1,148 times.
The watermarks were the epoch while a region had no sources, was known only to a peer, or was asked alone and out of reach.

The same runs broke `final-exact` 104 times, which nobody had listed. Each region drew its rows at its own final watermark. So a row said `provisional: false` in a window to which another region could still add.

## Options

Only the last was built. The others were rejected on paper, or by the record of a run.

| Option | Verdict |
|---|---|
| Each node saves the highest that it has given, as for `status` | A question would wait for a sync. Nodes differ all through a cut, and an empty disk forgets. The rows stay wrong |
| Count an added region's flows only from its joining | No final window would change, but a cluster that becomes a region would lose its history in the others' answers |
| Call an answer partial whenever a copy is behind the watermarks | It never retreats. But after a long silence the shards trail control for as long as they seal their drafts again, and every answer would be partial with no row missing |
| **Log them in control, and have every region draw its rows there** | Built |

## What was built

A follower already logged its peer's watermarks. They are now the only ones that answers use, and they only rise while the peer is the same cluster. A peer also has the fleet's
watermarks as it joined, and holds the fleet no further back. If it has unfinished flows before those, answers about that time are partial. The price is that the fleet's
finality comes a round of copying later: up to 400 ms and a round trip, by arithmetic.

A whole answer may still trail with a copy that lags, as in one cluster. That departs from the plan, in which only a restore takes a watermark back.

## Wrong guesses

| Guess | What a run showed | Now |
|---|---|---|
| A lagging copy matters only if the gap lies in the range | 211 edges were unconfirmed, though an earlier window that the answer called final had them | Any gap before the range's end counts |
| A copy lags by one window, for a moment | For 1 to 2 s after a restart, fresh answers went back by over a minute, to where flows had last been parked. The replica had every step, and had not sealed its drafts again | See below |
| The restored region can give the warning | It was out of reach just as its watermarks were logged | Control keeps a peer's former watermarks, and the asker warns |
| An answer that is lowered stays whole | It lost a region in the round that it asked again, and was partial with watermarks a minute back | A partial answer has the logged ones |

Sealing drafts again at once, and not at the next tick, did little by itself: 131 trailing watermarks in one run, and 93 in the next, of which the checker counts up to four for an answer.
Asking the shard's leader when the node's own replica trails left 0 to 9 in each of six runs.

## A region with no sources

The list of known issues said that such a region was never passed over. A run showed that it was, after the usual 3 minutes, in which nothing was confirmed anywhere. The epoch in `settled_before` hid even that.
What was never passed over was a region whose first page of leases never came, since its source had no scope. The follower now opens its epoch before that page.
A region that joins a running fleet and says that it has no progress is passed over once it holds one window back.

Its windows still stay open. The other way is to take it as leasing nothing until its first source reports. But that source's listing would then be too late in every other region, and calls to it would be
final without their names. Only the operator knows that nothing will come, and can say so by retiring it.
